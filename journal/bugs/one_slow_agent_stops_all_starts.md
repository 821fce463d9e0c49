# One machine that did not report held up every start

**Found by** a model that tested the catalog.

**How it showed.** An agent restarted on a hung disk, or a `forget` was decided and never committed. Every request for a start then got 503, with no notice.

**Cause.** The leader held starts, with no limit, while over 2% of machines were neither silent nor had reported. An uncommitted removal also dropped what had been heard of the machine.

**Fix.** A machine that is heard is awaited for 4 s, and named by `status` after 15 s. While any machine is usable, no start is held for over 4 s. Its placed and stopping starts show `stalled` meanwhile; the fault suite's new `restart_on_hung_disk` found that they had no reason. When a term ends, the news of machines whose removal was not committed is given to the scheduler again.

**Test.** `test_an_agent_that_never_reports_is_awaited_briefly_and_then_named` in `tests/unit/policy/scheduler/test_awaited.py`, and `a_forget_that_was_never_committed_holds_up_no_start` in `tests/support/simulation/scenes.py`.

**Cost.** A start that only a slowly restarting machine could take is refused after 4 s, where it used to get 503.

**Scripts.** `one_slow_agent_stops_all_starts`, `uncommitted_forget_stops_all_starts`
