# A placed start showed no reason for over 10 s

**Found by** the fault suite, once, on an overloaded host: a machine froze during a change of leader, and three starts had no reason for 10.4 s.

**How it showed.** Adding up the timers gave a case that needs no load. On an idle host it took 10.8 s.

| Step | Seconds at most |
|---|---|
| The agent says why a server is not ready, but freezes just before | 5 |
| Its controller calls it silent, but stops just before | 2 |
| The others notice that, and give its agents time to move | Over 4 |
| That time begins again whenever the asked controller stops hearing another, or the stopped one returns | No bound |

**Cause.** A placed start's reason came only from its agent or from the judgement of silence, which is rightly cautious. A queued start had a timer of its own, but that was switched off while the controller was unsure of the machine, so one that missed another controller's news gave no reason at all.

**Fix.** Any controller gives a start that has been placed for 7 s a reason, if it has none. That goes by the committed time of placing, so no failover or restart begins it again. A controller that may be missing a machine's news says so, for queued starts too. The same case now takes 7.0 s.

**Test.** `tests/unit/controller/test_late_reasons.py`.

**Cost.** None. Nothing is committed or decided by these reasons.

**Considered.** Shorter times for silence. They would unroute well servers, and still have no bound.

**Scripts.** `placed_start_has_no_reason`
