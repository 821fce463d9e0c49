# Accepting the loss of every disk forgot retirements and revocations

**Found by** a model that tested the operator's tools.

**How it showed.** After `accept-loss` of all disks, a retired version ran again, a forgotten machine registered, and the cluster's own backup was refused as another's.

**Cause.** A catalog that was founded from nothing got a new cluster id unless it was restored, and the lasting facts are kept by that id.

**Fix.** The founder keeps the id after an accepted loss too, and takes it from the others' news if it has never seen it. A version that is saved again from the origin stays retired or purged if any cluster's list there says so, which covers a new cluster on the same origin.

**Test.** `test_accepting_the_loss_of_every_disk_keeps_the_lasting_facts` in `tests/system/catalog/test_operator_slips.py`.

**Cost.** One more listing of the origin in each recovery.

**Scripts.** `accept_loss_of_all_disks_forgets_retirements`
