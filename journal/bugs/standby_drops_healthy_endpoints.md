# A controller with a broken link called healthy replicas silent

**Found by** three models, which tested the catalog, the record of clients' calls and the clients.

**How it showed.** It answered 200 with few or no endpoints, and its events kept a `machine_silent` that no later event took back.

**Cause.** Reads and events laid this controller's own hearing over the committed record.

**Fix.** The reason of a running or stopping start is the committed one, in reads and in events. A controller that does not hear enough calls no machine silent, and answers 503 with the cause `ask_another` where a machine's state, or a question to it, would depend on that.

**Test.** `a_deaf_standby_shows_what_is_committed_or_refuses` in `tests/support/simulation/scenes.py`.

**Cost.** Endpoints follow a machine's silence one commit later. Such a controller refuses `status` and lists of machines while any machine is unheard.

**Scripts.** `standby_drops_healthy_endpoints`, `one_broken_link_unroutes_servers`, `event_keeps_false_reason`
