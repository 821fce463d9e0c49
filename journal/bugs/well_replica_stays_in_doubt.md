# One controller called a well replica silent for good

**Found by** a model that read [an earlier fix](slow_read_shows_a_dead_server.md).

**How it showed.** After two outages within a minute, a replica that served had the reason `machine_silent` on one controller.

**Cause.** It had stopped serving while it was in doubt. Only a commit removed that note, and the controller learned of its recovery by loading the catalog anew.

**Fix.** An opening drops the notes on replicas that serve. They are in doubt again until they are reported.

**Test.** `tests/unit/policy/test_doubts.py`.

**Cost.** None.
