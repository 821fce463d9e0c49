# A repeated stop hit newer starts after the clock was set back

**Found by** a model that reproduced what the journal admitted.

**How it showed.** A stop of 2,000 starts was repeated under its key after the clock was corrected by an hour. It stopped three starts that were made since.

**Cause.** The rest of a large stop was chosen by id, and ids begin with the time of day.

**Fix.** Starts whose record etcd created after the key's record are left out.

**Test.** `test_records_made_after_a_request_are_told_from_older_ones_whatever_their_names` in `tests/contract/catalog/test_order_of_commits.py` tests the new look-up, and `test_a_repeated_large_stop_spares_a_newer_start_with_an_earlier_id` beside it fails if the handler does not use that.

**Cost.** A keyed stop of over 2,000 starts reads the keys of the live starts once. A restore writes all records anew, so for a key from before it only the ids decide about restored starts.

**Scripts.** `repeated_stop_hits_newer_starts`
