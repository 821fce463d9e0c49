# A restarted controller vouched for its former agents

**Found by** a scene of a power cut, once an unrelated change had shifted its schedule.

**How it showed.** A power cut spared one controller of three. When the others were back, it listed dead replicas as confirmed endpoints until the leader had committed their machines' silence.

**Cause.** A controller counted as heard from the moment its connection was accepted. A tick before its first message revived the claims of its former process, and those machines' old reports then ended the doubt about their replicas. 0.8.0 has the same lines.

**Fix.** Only a message counts. The first on each connection lists the agents that the controller has now.

**Test.** `tests/unit/controller/test_returning_controllers.py`.
