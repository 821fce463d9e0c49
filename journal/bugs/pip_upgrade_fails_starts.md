# Starts failed between `pip install` and an old agent's restart

**Found by** a model that tested the operator's tools.

**How it showed.** Once a later release was installed under a running agent of 0.3.0, every start on that machine failed until the agent was restarted.

**Cause.** An agent starts each keeper from the files on disk, and 0.3.0 asks for a module that has moved.

**Fix.** None is possible for 0.3.0 without code that is kept only for it. Its agent is released, and runs `weightline.agent.keeper` from the files on disk with a charter in its own format. A later release can only put a program of that name there, which reads that format and leaves the records that this agent expects: that is 0.3.0's keeper. For 0.5.0 a test now holds the helpers' modules to what that agent expects. The manual says to restart each host straight after its install.

**Test.** `test_an_old_agent_starts_servers_between_the_install_and_its_restart` in `tests/system/install/test_upgrade.py`. It is an expected failure from 0.3.0.

**Cost.** None.

**Scripts.** `pip_upgrade_fails_starts`
