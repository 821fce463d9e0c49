"""How much room a site has."""

from weightline.records.base import Data
from weightline.records.views import Count, Gpus
from weightline.sites.summaries import Topic


class Capacity(Data):
    machines: Count = 0
    """Without the dead ones."""
    ready_machines: Count = 0
    gpus: int = 0
    free: dict[Gpus, Count] = {}
    """How many ready machines have each number of free GPUs."""
    fetches: int = 0

    @property
    def free_gpus(self) -> int:
        return sum(gpus * machines for gpus, machines in self.free.items())


CAPACITY = Topic("capacity", Capacity)
