# A typing mistake in `hide` crashed every agent

**Found by** a model that tested the agent. Script: `typo_in_hide_kills_the_agent`.

**How it showed.** `hide = ["~.aws"]` in a reloaded runtimes file ended each agent that followed it.

**Cause.** `expanduser` raises RuntimeError, which nothing caught.

**Fix.** Paths in all configuration files name that mistake, and a reload survives any error. An endless duration and a runtime's key below its `env` table are refused, and an empty file is not applied.

**Test.** The last two tests of `tests/unit/agent/test_commands.py`.

**Cost.** To drop all runtimes from a running agent, the file must keep a comment.
