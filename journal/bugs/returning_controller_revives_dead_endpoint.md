# A controller that woke revived a dead machine

**Found by** a model that tested the catalog.

**How it showed.** A controller and one of its machines froze. When only the controller woke, the machine's replica was offered again for 1.5 s.

**Cause.** All that the controller had claimed before counted as heard as soon as it was heard itself.

**Fix.** A repeated claim revives a silent machine only after 3 s, by when its controller would have withdrawn it. A new claim counts at once.

**Test.** `a_controller_that_wakes_revives_no_machine` in `tests/support/simulation/scenes.py`.

**Cost.** A machine that stayed with a controller that went unheard for over 4 s is silent for 3 s longer.

**Scripts.** `returning_controller_revives_dead_endpoint`
