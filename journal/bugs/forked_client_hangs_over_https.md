# A worker that was forked just after a call hung over HTTPS

**Found by.** A model that tested the connectors saw it once. A loop of one call and one fork, five at a time on three cores, then showed it in 20 of 5,940 children.

**How it showed.** The child's first handshake never ended.

**Cause.** Each call has a thread, which takes a global lock of OpenSSL as it exits. A child that was forked at that moment inherited the lock.
That is inferred from where the children hung and from what cured it. A child also waited for ever for a name look-up that its parent had begun.

**Fix.** A fork waits until those threads have gone, and a child drops its parent's look-ups. The same loop then gave 0 of 6,509.

**Test.** `tests/contract/client/test_forking.py`.

**Cost.** A fork waits up to a second if a call is under way. A fork while another thread of the program keeps making calls is still unsafe, as with any library.

**Scripts.** None.
