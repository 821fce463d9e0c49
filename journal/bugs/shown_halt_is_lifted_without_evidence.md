# A shown halt was lifted by `retire --force` or by set-aside machines

**Found by** a model that tested the fix of `two_machines_kill_ready_servers.md`, which caused it.

**How it showed.** The bad release replaced healthy replicas, although none of them had failed.

**Cause.** Both still counted as clearing it.

**Fix.** The halt stays while the retired release runs. It is final if the machine was set aside by anything but this deployment's trials.

**Test.** `test_no_other_news_lifts_a_halt_that_has_been_shown` in `tests/policy/scheduler/test_taking_the_blame.py`.

**Cost.** A good release stays halted if other starts get its broken machine set aside first.

**Scripts.** `shown_halt_is_lifted_without_evidence`.
