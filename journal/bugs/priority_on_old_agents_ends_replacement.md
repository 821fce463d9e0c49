# A priority that old agents could not carry ended replacement

**Found by.** An independent test of the operator's tools, by a model.

**How it showed.** `scale --priority 5` succeeded while every agent was of 0.6.0, and no lost replica was replaced from then on.

**Cause.** A priority goes into every release, and only newer agents may run one that has it.

**Fix.** The setting is refused with `upgrade_unfinished` while a replica's agent is too old for it.

**Test.** `tests/unit/policy/scheduler/test_ranks_on_old_agents.py`.

**Cost.** None.
