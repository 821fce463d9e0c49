# A controller that started during a machine's silence never got its report

**Found by** the seeded simulation of reloads.

**How it showed.** A machine that was declared dead was heard again, and stayed dead. One that was only silent would have taken no starts under that leader.

**Cause.** A controller tells a newcomer only of the machines that it hears. An agent that goes on over its old connection sends a report only when something changes.

**Fix.** The controller repeats a machine's report and inventory when its silence ends.

**Test.** The scene `a_controller_that_starts_during_a_silence_gets_the_machines_report` in `tests/support/simulation/scenes.py`.

**Cost.** One report for each silence.
