"""The typed Python client."""

from weightline.client.calls import Client
from weightline.client.cluster_file import ClusterFile
from weightline.client.endpoints import Endpoints
from weightline.client.tracker import Tracker
from weightline.records.reasons import Code, WeightlineError
from weightline.records.starts import State

__all__ = ["Client", "ClusterFile", "Code", "Endpoints", "State", "Tracker", "WeightlineError"]
