"""The damage that is on record, by version and by file. An emptied origin has a million such files."""

from collections import Counter

from weightline.records.versions import Damage


class KnownDamage:
    def __init__(self) -> None:
        self.by_version: dict[str, tuple[Damage, ...]] = {}
        self._newest: dict[str, str | Counter[str]] = {}
        """By SHA-256: `Damage.newest` of its only record, or how many of its records have each."""

    def note(self, version: str, damage: tuple[Damage, ...] | None) -> None:
        """None if the version is not broken."""
        if damage == self.by_version.get(version):
            return
        for each in self.by_version.pop(version, ()):
            known = self._newest.pop(each.sha256)
            if isinstance(known, Counter) and (left := known - Counter([each.newest])):
                self._newest[each.sha256] = left
        if damage is not None:
            self.by_version[version] = damage
        for each in damage or ():
            if (others := self._newest.get(each.sha256)) is None:
                self._newest[each.sha256] = each.newest
            else:
                counts = self._newest[each.sha256] = Counter([others]) if isinstance(others, str) else others
                counts[each.newest] += 1

    def newest(self, sha256: str) -> str | None:
        """That of the record which trusts the fewest copies. None if the file has no record."""
        known = self._newest.get(sha256)
        return max(known, key=lambda one: (not one, one)) if isinstance(known, Counter) else known
