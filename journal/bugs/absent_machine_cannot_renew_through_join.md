# A machine that was off could not renew its certificate through `--join`

**Found by** an independent test of the runbooks, by a model.

**How it showed.** Its controller and the authorities had been replaced. With the new `ca.pem` and `--join`, it stayed silent.

**Cause.** `--join` gave an enrolled machine an address for its session, which needs a valid certificate, but none for renewals.

**Fix.** Renewals also try the addresses of `--join`, with or without `--renew`.

**Test.** `test_a_machine_that_was_off_renews_at_the_controller_that_it_is_told_to_join` in `tests/system/install/test_missed_changes.py`.

**Scripts.** `absent_machine_cannot_renew_through_join`
