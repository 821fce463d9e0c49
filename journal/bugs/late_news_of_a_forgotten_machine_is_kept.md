# A controller kept the last report of a forgotten machine for good

**Found by** the simulation of ageing, once other changes had shifted its schedule.

**How it showed.** A follower held seven machines' reports in a site of four, one more after every six replacements.

**Cause.** Reports travel between controllers apart from the catalog. One that arrived after the commit of `forget` was stored again, and nothing removed it.

**Fix.** Ten seconds after a machine leaves the catalog, each controller drops what it has heard of it, unless it is back or connected. Refusing such reports instead would also refuse a new machine's, which can arrive before its record.

**Test.** `a_report_that_arrives_after_its_machine_was_forgotten_is_not_kept` in `tests/support/simulation/scenes.py`.

**Cost.** None. A report that is over ten seconds late still stays until the controller restarts.
