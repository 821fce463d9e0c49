# An archived or denied object counted as present

**Found by** a model that read the providers' specifications. Scripts: `archived_file_counts_as_present`, `loss_behind_403_goes_unnoticed`.

**How it showed.** An object in an archive tier passed every look, so its last copy went and new versions were saved on it. An object in place that had been deleted gave 403, which was never flagged and let `forget` pass.

**Cause.** Presence was judged by HEAD, every 403 was taken for an outage, and `forget` took an outage for a pass.

**Fix.** A look fetches one byte, for the audit and for publishers alike, and an archive tier's refusal means that the object is gone. `AccessDenied` for an object in place, just after the origin has listed its link, counts as damage until the object is read. Any other refusal leaves that file unknown: it is neither flagged nor cleared, hides no damage in other files, and [passes no check](drain_wait_leaves_last_copy.md).

**Test.** `test_an_archived_file_is_damaged_and_no_new_version_counts_on_it`, `test_an_object_in_place_that_nodes_are_denied_is_lost_until_it_is_read` and `test_a_refusal_neither_flags_nor_clears_a_file_nor_hides_another` in `tests/contract/origin/test_known_damage.py`.

**Cost.** Files of one chunk cost the audit one more request. Taking away the nodes' right to read a bucket flags the versions that lie in it, since that answer cannot be told from a deletion.
