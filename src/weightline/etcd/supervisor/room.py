"""Whether enough disks have room for a new generation to open. Pure."""

from collections.abc import Mapping

from weightline.etcd.gossip import ReplicaNews
from weightline.etcd.supervisor.roster import voters_needed


def lack_of_room(heard: Mapping[str, ReplicaNews], controllers: int, size: int | None = None) -> str | None:
    """Why too few of `heard` could take a copy of `size` bytes, which by default is the largest of theirs.

    A replica that has yet to measure its disk counts as having room. One that is alone copies nothing.
    """
    rooms = {name: news.room for name, news in heard.items() if news.room}
    if size is None:
        size = max((room.held for room in rooms.values()), default=0)
    short = {name: size - room.spare for name, room in sorted(rooms.items()) if room.spare < size}
    needed = min(voters_needed(controllers), len(heard))
    if needed == 1 or len(heard) - len(short) >= needed:
        return None
    each = (
        f"{name} cannot write to its disk" if rooms[name].read_only else f"{name} needs {lack:,} more bytes"
        for name, lack in short.items()
    )
    return (
        f"a new generation opens only once {needed} controllers hold it, but {' and '.join(each)}; "
        "free some space or mend the disk, and run this again"
    )
