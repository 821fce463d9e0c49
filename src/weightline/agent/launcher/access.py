"""What a server may do to a path that it sees, so that it cannot change what later servers run."""


class Access:
    """Each holds for all below its path that has no rule of its own. On one path, the greatest holds."""

    OWN_CHANGES = 1
    """Its writes go to its own memory."""
    NAMED = 2
    """A folder that its runtime names, which is as writable as on the machine."""
    READ_ONLY = 3
    SHARED = 4
    """The same as NAMED, even if programs are installed there."""
