"""Versions of which a machine has no copy, but a base and deltas that could make one."""

from collections.abc import Collection

from weightline.policy.agent.disk_usage import Copy, DiskUsage, Stage
from weightline.policy.agent.recipes import usable_deltas
from weightline.records.names import delta_name, target_of


class LatentVersions:
    def __init__(self) -> None:
        self.names: tuple[str, ...] = ()
        self._listed: list[Copy] = []
        self._usable: dict[Copy, dict[Copy, None]] = {}

    def review(self, usage: DiskUsage, broken: Collection[str]) -> dict[str, Collection[Copy]]:
        """Gives those that matter, each with its sources.

        One that lives in memory left it with no check, on the strength of these. Any other had its check when
        its copy went, and so matters only once the origin is known to have lost it.
        """
        listed = (
            [copy for copy in usage.copies.values() if copy.stage is Stage.LISTED] if usage.deltas else []
        )
        if listed != self._listed:
            self._listed, self._usable = listed, usable_deltas(usage)
        latent: dict[str, Collection[Copy]] = {}
        for delta, sources in self._usable.items():
            copy = usage.copies.get(version := target_of(delta.version))
            if (delta.manifest.in_memory or version in broken) and not (copy and copy.stage is Stage.LISTED):
                latent[version] = sources
        self.names = tuple(sorted(latent))
        return latent

    def would_remain(self, version: str, usage: DiskUsage) -> bool:
        """Whether a release would be among them once it has left memory."""
        delta = usage.deltas.get(delta_name(version))
        sources = self._usable.get(delta, ()) if delta and delta.manifest.in_memory else ()
        return bool(sources) and all(map(usage.is_listed, sources))
