"""What an agent should hold, taken from committed state."""

from weightline.records.attachments import Attachment
from weightline.records.base import Data
from weightline.records.custody import CustodyOrders
from weightline.records.deadlines import Deadline
from weightline.records.deployments import Wish
from weightline.records.leases import Lease
from weightline.records.loads import Wanted
from weightline.records.machines import Machine
from weightline.records.reasons import Reason
from weightline.records.shared_caches import SharedCache
from weightline.records.starts import Start


class Orders(Data, tag="orders"):
    """The starts that one agent should hold. It replaces all orders with a lower (generation, revision)."""

    generation: int
    revision: int
    machine: Machine
    starts: tuple[Start, ...]
    """Every live start on the machine."""
    unmountable: dict[str, Reason] = {}
    """By id, the starts whose Pods may make no new mount just now."""
    leases: tuple[Lease, ...] = ()
    """Those on the machine, other than the starts' own and those of custody."""
    custody: CustodyOrders | None = None
    """None until every controller has level 3."""
    deadline: Deadline | None = None
    """The machine's, in seconds from when these were sent."""
    attachments: dict[str, tuple[Wanted, ...]] = {}
    """By the id of one of `starts`. Each is a lease too, until its goal is `GONE`."""
    bases: tuple[str, ...] = ()
    """Copies from which those that the starts lack can be rebuilt. Guidance may come after the eviction."""
    wishes: tuple[Wish, ...] = ()
    attached: tuple[Attachment, ...] = ()
    """What was asked of the starts' deployments and loads. The agent gives these back after a restore."""
    teams: tuple[str, ...] = ()
    """Those of the starts. Their servers share no cache with others."""
    hub_sources: dict[str, str] = {}
    """The `hub_source` of each version of the starts and their loads that has one."""
    shared_caches: dict[str, SharedCache] = {}
    """By the id of a start that has yet to run."""
    format: int = 0
    """The catalog's, which is a level that every controller has. Those of 0.9.0 do not say."""

    def wanted_by(self, start: Start) -> tuple[Wanted, ...]:
        """Every load of its server."""
        attached = self.attachments.get(start.name, ())
        return (start.reload, *attached) if start.reload else attached
