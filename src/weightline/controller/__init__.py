"""The controller process: API, agent connections and the scheduler's loop."""
