"""The agent's decisions: events in, actions out.

`AgentState` is the whole interface. Whoever drives it feeds it `events`, performs the `actions` that it
returns, and sends on what `messages` returns. There is one caller, so pin and evict can never interleave.
"""

from weightline.policy.agent.machine import AgentSettings, AgentState

__all__ = ["AgentSettings", "AgentState"]
