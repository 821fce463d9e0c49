# One controller's old disk overwrote the majority's catalog

**Found by.** An independent test of the operator's tools, by a model.

**How it showed.** A cluster had grown from one controller to three. After a power cut, the first came up on a snapshot from before that, and opened its catalog alone. The others then copied it.

**Cause.** A stopped replica always joined a leader, even one that had not known of it and so had not asked for its log.

**Fix.** Each replica says which list of controllers its disk has. A leader or founder whose copy never added a controller that has the catalog sets that copy aside. Its process begins anew, and joins as an empty replica. A restore begins a later generation, and still wins. The first attempt recorded the list under which each era was founded. It passed its test and failed on real processes, where a lone controller resumes its era instead of founding one. The second lost a race: the others told of their list before they had read their disks, and the leader adopted it. A replica now says that its disk is unread, and such a leader changes nothing meanwhile.

**Test.** `tests/contract/catalog/test_old_memberships.py`.

**Cost.** While it is alone, such a controller cannot know that it is old, and answers from its old catalog. Writes that it takes then remain only in the copy that is set aside.
