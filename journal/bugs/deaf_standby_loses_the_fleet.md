# A standby that could not hear some machines declared them dead

**Found by** a model that tested the catalog.

**How it showed.** A firewall or one cut link kept a standby from hearing machines that were well. When it took the lead, its first step made their starts `lost`.

**Cause.** Every controller timed silence by its own hearing, and a new leader kept those timers.

**Fix.** `controller/hearing.py` decides whether a controller hears enough: a quorum, and on a standby also all whom the leader hears. While it does not, it calls no machine silent, and afterwards each has the usual 4 s to show up. So has each after the controller was without a mirror: `test_status_names_the_absent_and_one_command_goes_on_without_it` failed once under load, because an agent that had been turned away took over 1.5 s to come back. A silence that a leader has committed stands until the machine is heard, with its timer, so absent replicas do not count again. Death also takes the leader's own judgement. A controller that hears no quorum campaigns 2 s later, and gives way to one that does. `status` names each link that is down.

**Test.** `a_deaf_standby_that_takes_the_lead_ends_no_start`, `a_standby_that_missed_one_controller_ends_no_start` and `a_machine_that_is_gone_stays_unrouted_and_dies_under_a_standby_that_was_deaf` in `tests/support/simulation/scenes.py`.

**Cost.** If the new leader was deaf, a silent machine with no running server has its `dead_after_s` counted afresh.

**Scripts.** `deaf_standby_loses_the_fleet`, `one_cut_link_loses_servers`
