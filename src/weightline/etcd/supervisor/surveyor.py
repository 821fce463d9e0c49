"""What a stopped replica tells the others of its disk: sound, unusable just now, unreadable or lost."""

from time import monotonic

from weightline.etcd.gossip import EMPTY
from weightline.etcd.supervisor.binary import mismatch
from weightline.etcd.supervisor.disk import ReplicaDisk
from weightline.etcd.supervisor.disk_watch import DiskWatch
from weightline.etcd.supervisor.programs import Programs
from weightline.etcd.supervisor.rejoin import Rejoin

REVIEW_S = 2.0
_DISTRUST_S = 30.0
_GIVE_WAY_S = 10.0


class Surveyor:
    """Only a log that is gone, or a copy that has proved damaged, counts as empty."""

    def __init__(self, disk: ReplicaDisk, watch: DiskWatch, rejoin: Rejoin, programs: Programs) -> None:
        self.unreadable = False
        self._disk = disk
        self._watch = watch
        self._rejoin = rejoin
        self._programs = programs
        self._distrusted_until = 0.0
        self._give_way_until = 0.0
        self._review_at = 0.0

    def distrust(self) -> None:
        self._distrusted_until = monotonic() + _DISTRUST_S

    def trust(self) -> None:
        self._distrusted_until = 0.0

    def reconsider(self) -> None:
        """If nobody else could found either, the cause may not have been this disk."""
        if self._distrusted_until and monotonic() > self._distrusted_until and self._rejoin.lost_disks:
            self.trust()
            self._rejoin.stopped()

    def give_way(self) -> None:
        """After foundings that came to nothing, as when its port is taken, another may found in its place."""
        self._give_way_until = monotonic() + _GIVE_WAY_S

    async def survey(self) -> None:
        rejoin, disk, on_disk = self._rejoin, self._disk, self._watch.call
        try:
            position, member = (EMPTY, None) if self._distrusted_until else await on_disk(disk.survey)
            obstacle = await self._obstacle()
            entries = await on_disk(disk.last_entries) if obstacle and position != EMPTY else ()
        except OSError as error:
            self.unreadable = True
            return rejoin.update(sidelined=True, problem=f"it cannot read its log: {error}")
        if self.unreadable:
            self.unreadable = False
            rejoin.update(sidelined=False, problem="")
        if obstacle:
            rejoin.update(problem=obstacle)
            return rejoin.surveyed_unusable(position, entries)
        binary, written_by = self._programs.newest, disk.written_by
        resumable = binary and written_by and not mismatch(binary, written_by)
        return rejoin.surveyed(position, member if resumable else None)

    async def review(self) -> None:
        """While the catalog is closed, looks again at a disk that could not be read or used."""
        rejoin = self._rejoin
        if any(news.lead for news in rejoin.recent(monotonic()).values()):
            # The others have gone on, so its log is not needed, and it can copy theirs.
            self.unreadable = False
            rejoin.update(sidelined=False)
        elif (self.unreadable or rejoin.own.unusable) and monotonic() > self._review_at:
            self._review_at = monotonic() + REVIEW_S
            if self.unreadable:
                await self.survey()
            elif not await self._obstacle():
                rejoin.update(problem="")
                rejoin.stopped()

    async def _obstacle(self) -> str | None:
        giving_way = monotonic() < self._give_way_until
        return await self._watch.obstacle() or (self._rejoin.own.problem if giving_way else None)
