# A roll to a runtime without `on_attach` dropped an adapter, and succeeded

**Found by.** An independent test of everyday commands, by a model.

**How it showed.** Four seconds later no replica served the name.

**Cause.** Nothing checked a new runtime against the attachments, and a handover counted as done when every load had failed.

**Fix.** Such a roll is refused with `cannot_attach`, though a rollback never is. Where new servers refuse an adapter, its last replica stays for the handover's minute while they try again.

**Test.** `test_a_roll_to_a_runtime_that_takes_no_adapter_is_refused_until_that_is_detached`.

**Cost.** None.
