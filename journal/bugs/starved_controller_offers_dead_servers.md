# A starved controller offered a dead machine's servers

**Found by** the fault suite, with `--busy 15 --no-priority`.

**How it showed.** With seed 8, five controllers and four machines on two cores, the servers of a machine that was killed, and of one that was cut off, were offered for all 14 s of each fault.

**Cause.** Time spent waiting for a core did not count against a heartbeat, which stretched the limit up to tenfold.

**Fix.** Silence is timed by a clock of its own, which counts 55% of those waits while at most three machines are late. If more are, the controller may be the one that is behind, and the old pace holds.

**Test.** `tests/unit/controller/test_heartbeats.py`.

**Cost.** Machines that are starved on the same host are more often called silent for a moment.

**Tried.** A first version counted 70%, however many were late. The same two faults then showed after 2.5 and 2.7 s. But 10 of 750 sightings of well machines' servers said that they were silent, against 3 of 946 before. One run each.

**A limit.** In those runs a restarted controller refused connections for 33 to 47 s, and after a restart of all, a client was unserved for 51 s. A controller's imports alone take 0.75 s of processor time, which is 45 s on a sixtieth of a core, so the 15 s cannot be kept there. Of that, 0.3 s goes to Python and the libraries that any controller needs, which is over the 15 s by itself. Nor can it tell four silent machines from four heartbeats that its starved proxies have yet to pass on.

**Scripts.** None.
