"""What agents and controllers say to each other, and the agent's end of that connection."""
