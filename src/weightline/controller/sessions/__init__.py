"""A controller's connections to its share of the agents: enrolment, heartbeats, orders and reports."""
