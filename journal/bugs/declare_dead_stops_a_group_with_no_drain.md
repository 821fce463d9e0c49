# `declare-dead` of a live member stopped its group with no drain

**Found by.** A model that checked clients' records under faults.

**How it showed.** The servers got SIGTERM at once, while routers still sent them requests. Another member was cut off, which turned out not
to matter.

**Cause.** Any end of a member stopped the others at once, and the lost server then had no drain because its group was no longer whole.

**Fix.** While the lost member's machine is heard and no server of the group has been told to stop, the others drain beside it. The end of
either drain stops them all.

**Test.** `test_a_group_drains_whole_if_a_member_that_is_heard_is_declared_dead`.

**Cost.** The survivors' GPUs are free one drain period later. A machine that is silent is taken on the operator's word, with no drain.
