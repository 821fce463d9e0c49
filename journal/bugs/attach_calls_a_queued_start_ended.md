# `attach` said that a start had ended, while it was queued for another site

**Found by** an independent test of gateways and `anywhere`, by a model. Script: `attach_calls_a_queued_start_ended`.

**How it showed.** The chosen site paused before it took the start. `attach` got `start_ended`, and the start later ran.

**Cause.** Calls about a start that no site had taken were answered at home, where the scheduler has no such start.

**Fix.** They wait a moment for the site, and then get 503 with `site_unreachable`. An explanation is given at home, without this site's machines or steps.

**Test.** `no_question_overtakes_a_stop_or_a_share` in `tests/simulation/test_asking_stories.py`.

**Cost.** None.
