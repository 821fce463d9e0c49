"""Planning who feeds whom, so that many copies of a version take about as long as one. Pure."""

from weightline.policy.fanout.members import Receiver
from weightline.policy.fanout.planner import Fanout

__all__ = ["Fanout", "Receiver"]
