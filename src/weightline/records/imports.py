"""The records of release 0.9.0's usage markers. They count until `controller/markers.py` ends them."""

from weightline.records.base import Data


class ImportRound(Data, tag="import_round"):
    """While a site has one, the stores may tell other sites that it uses only the versions that it marked."""

    name: str
    """The site's seat."""
    generation: int
    number: int

    @property
    def era(self) -> str:
        """A restore or a new seat begins another, in which every known version counts as marked again."""
        return f"{self.name} {self.generation}"


class ImportTrace(Data, tag="import_trace"):
    name: str


class ImportMark(Data, tag="import_mark"):
    """A version with none counts as marked: this site saved it, or had it before its first round."""

    name: str
    at: float = 0.0
    ended_in: str = ""
    """An era. It is also set if the version is only known, and has never been marked."""
    lent: dict[str, int] = {}
    """The sites that use the version on this mark, each with its round."""
