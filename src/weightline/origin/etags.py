"""Whether a stored copy's object is still one that was uploaded, or read and found right.

A tool that copies a bucket gives every object a new date, so only an ETag can tell. The upload's is in the
copy's record. Each later one has a mark among those of `hashed_in`, so that any release's purge removes it.
"""

from weightline.origin.layout import Record, StoredCopy, hashed

_PREFIX = "etag-"


def is_as_recorded(copy: StoredCopy, record: Record, etag: str | None, is_newer: bool) -> bool:
    """`is_newer` than its record. That stands in where no ETag is known, as for an upload of 0.9.0."""
    known = _known(copy, record)
    return _name(etag) in known if etag and known else not is_newer


def missing_mark(copy: StoredCopy, record: Record, etag: str | None) -> str | None:
    """The key that would put this ETag on record, unless it is."""
    return copy.hashed_key(_name(etag)) if etag and _name(etag) not in _known(copy, record) else None


def _known(copy: StoredCopy, record: Record) -> set[str]:
    marks = {name for name in copy.hashed_in if name.startswith(_PREFIX)}
    return marks.union(map(_name, record.etags))


def _name(etag: str) -> str:
    return _PREFIX + hashed(etag.removeprefix("W/").strip('"'))
