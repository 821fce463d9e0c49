# An agent that was cut off during a rotation stayed locked out

**Found by** a model that followed the manual as the units' user.

**How it showed.** Its link came back after `drop`, or after the origin's old token had been withdrawn. For up to an hour it was refused, so it was declared dead and its server stopped, or its fetches got 401.

**Cause.** Nothing brought the hourly renewal forward, although that would have succeeded.

**Fix.** The agent renews within about 20 s once five connections to controllers in a row have brought no message, or the origin has answered a fetch with 401.

**Test.** `test_an_agent_that_missed_a_rotation_renews_as_soon_as_it_is_refused` in `tests/system/install/test_missed_changes.py`.

**Cost.** While every controller is frozen, or the origin refuses a good token, each agent concerned asks for a renewal every 10 to 20 s.

**Considered.** Renewing whenever no controller answers. In an outage a whole fleet would then crowd the few handshakes that a reopening catalog allows.

**Scripts.** `agent_cut_off_in_a_rotation_stays_locked_out`
