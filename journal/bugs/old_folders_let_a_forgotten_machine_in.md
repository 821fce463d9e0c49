# After a restore from old folders, a forgotten machine got in until the origin answered

**Found by** reading the code, by a model.

**How it showed.** It registered, its servers were listed, and the other agents were told to serve it again.

**Cause.** Only the origin remembered the revocation.

**Fix.** Controllers sign the revocations that they send to agents. An agent that is given a list which lacks some hands the signed ones back, and they become lasting facts again. Unsigned word would let one machine lock the others out, and refusing every machine would empty the endpoints for as long as the origin is away.

**Test.** `machines_tell_old_folders_which_of_them_was_forgotten` in `tests/support/simulation/restore_stories.py`.

**Cost.** A signature for each change of the list. The machine still gets in until one agent that has run since the revocation has connected.
