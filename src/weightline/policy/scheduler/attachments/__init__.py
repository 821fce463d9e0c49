"""Gives running servers the versions that are attached to them or to their deployments.

`controller` takes the commands and says which attachment needs a pass. `spreading` is that pass: it chooses
the replicas. `bindings` follows one attachment on one replica, by what its agents report.
"""

from weightline.policy.scheduler.attachments.controller import Attachments

__all__ = ["Attachments"]
