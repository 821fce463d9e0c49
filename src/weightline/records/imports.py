"""A site's own record of the versions that the stores show it to have. See journal/absent-sites.md."""

from weightline.records.base import Data


class ImportRound(Data, tag="import_round"):
    """Once a site has one, it uses only versions whose mark has not ended."""

    name: str
    """The site's seat."""
    generation: int
    number: int
    scope: tuple[str, ...]
    """The ids of the stores, and the seats of the sites that have been removed."""
    began_at: float

    @property
    def era(self) -> str:
        """A restore or a new seat begins another, in which every known version counts as marked again."""
        return f"{self.name} {self.generation}"


class ImportTrace(Data, tag="import_trace"):
    """What the site last wrote to the stores. It tells the others, so all can see if a store is set back."""

    name: str
    round: int
    pulses: dict[str, str] = {}
    """The key of its latest pulse in each store."""
    marked: tuple[str, ...] = ()
    """The round's last few marks, which may be later than any pulse."""


class ImportMark(Data, tag="import_mark"):
    """A version with none counts as marked: this site saved it, or had it before its first round."""

    name: str
    at: float = 0.0
    ended_in: str = ""
    """An era. It is also set if the version is only known, and has never been marked."""
    lent: dict[str, int] = {}
    """The sites that use the version on this mark because they reach no store, each with its round."""
