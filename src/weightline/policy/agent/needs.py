"""What the rest of an agent wants of its store."""

from collections.abc import Collection, Mapping, Sequence
from typing import NamedTuple

from weightline.policy.agent.pins import Pin
from weightline.records.guidance import Rebuild, Wants
from weightline.records.manifests import Manifest
from weightline.records.plans import FetchPlan


class Needs(NamedTuple):
    """What is asked of the store just now."""

    awaited: Mapping[str, Manifest]
    """Versions that pins wait for, oldest pin first."""
    pinned: Collection[str]
    ahead: Mapping[str, Manifest]
    """Versions that the scheduler wants here, whether or not a start waits."""
    wants: Wants
    plans: Mapping[str, FetchPlan]
    guided: bool = True
    """False while `wants` may not yet say which copies must be kept. No copy is evicted meanwhile."""
    saved: Mapping[str, Manifest] = {}
    """Versions of starts. Under an inherited pin, the disk may have been swapped or the name saved anew."""
    pins: Sequence[Pin] = ()
    """The pins behind `awaited`. Without them, each version stands alone."""
    has_line: bool = False
    """Some starts of small versions are waiting for their turn."""
    rebuilds: Mapping[str, Rebuild] = {}
    """For some of `ahead`."""
    bases: Collection[str] = ()
    """As in `Orders`."""
    sources: Collection[str] = ()
    """The bases and deltas of the releases in memory. They yield just before those that are `spared`."""
    displacing: Collection[str] = ()
    """The versions for which the scheduler would stop the standbys here."""
    disk_only: Collection[str] = ()
    """Those of `awaited` whose readers may not get along with a link into a tmpfs."""

    @property
    def spared(self) -> dict[str, None]:
        """The bases and deltas of rebuilds. Their lease yields if a copy finds no other room."""
        deltas = (name for each in self.rebuilds.values() for name in each.deltas)
        return dict.fromkeys((*self.bases, *(each.base for each in self.rebuilds.values()), *deltas))

    @property
    def hurried(self) -> Collection[str]:
        """`awaited`, with the deltas that those wait for."""
        deltas = [name for v, each in self.rebuilds.items() if v in self.awaited for name in each.deltas]
        return {*self.awaited, *deltas} if deltas else self.awaited
