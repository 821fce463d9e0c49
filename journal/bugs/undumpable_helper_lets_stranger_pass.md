# An unreadable helper let a stranger pass for the server

**Found by** a model that tested agents without root. Script: `undumpable_helper_lets_stranger_pass`.

**How it showed.** With one process of the server not dumpable, another program on its port made the start `running`.

**Cause.** The check of the listener gave up at the first process that it could not read, and passed.

**Fix.** It goes on. A socket that no readable process of the server holds passes only if an unreadable one has its user, and no other process is seen with it.

**Test.** `test_an_unreadable_process_vouches_for_no_stranger_on_the_port` in `tests/contract/agent/test_changing_machines.py`.

**Cost.** A search of all processes at each probe of a server that is itself unreadable. An unreadable stranger of the same user still passes beside an unreadable helper.
