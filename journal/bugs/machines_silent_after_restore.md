# After a restore one controller called well machines silent

**Found by** a model that tested the operator's tools.

**How it showed.** The controller that loaded the new generation last listed machines as `silent`, and held every start once it led.

**Cause.** On loading a generation it cleared all reports, including those that agents had already sent under it through other controllers. Agents send only changes. It also forgot the presence of machines that had enrolled since the backup.

**Fix.** `Relay.begin_generation` clears the tables and hangs up on the other controllers, which introduce their agents again when they redial, as 0.5.0 does too. `AgentNews` names its generation, and reports and inventories of another are ignored. `Telemetry.expect` keeps a claimed machine heard. `accept-loss` takes the same path.

**Test.** `tests/unit/controller/test_generations.py`.

**Cost.** One redial between controllers for each restore, and a new optional field in `AgentNews`.

**Scripts.** `machines_silent_after_restore`
