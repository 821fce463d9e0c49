"""Plays a workload in virtual time on the real planner and the agents' real stores."""

from weightline.lab.simulator.run import Result, simulate

__all__ = ["Result", "simulate"]
