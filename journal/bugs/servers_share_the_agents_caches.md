# One team's server left code that another team's server ran

**Found by.** An independent test of the manual's admitted faults, by a model.

**How it showed.** The first copied a module to `~/.cache/huggingface`, and the second imported it.

**Cause.** Every server saw the caches in the agent's `HOME`, the system and its installation as writable as the machine has them.

**Fix.** The system and each installation's programs and libraries are read-only. A team's server sees only the fetched models of those caches, and writes to a private `HOME`. [The decision](../caches-stay-shared.md) has the reasons.

**Test.** `tests/contract/agent/test_lasting_changes.py`, and `test_a_versions_prefix_keeps_its_server_from_the_caches_only_if_it_is_a_team`.

**Cost.** A team's server keeps compiled kernels only in `{cache_dir}`. Python cannot add bytecode to an installation, so compile it when you install.
