# `/sys` was writable for a root agent's servers

**Found by** an independent test of what servers can reach, by a model.

**How it showed.** A server changed a stand-in file under `/sys`, which the manual called read-only.

**Cause.** Paths were writable unless they were on a second list. `/proc/sys` and drivers' folders under `/opt` were writable too.

**Fix.** Everything is read-only unless a setting says otherwise, and so are the kernel's settings in `/proc`.

**Test.** The property test in `tests/contract/agent/test_guesses.py`.
