"""What the sites of a fleet have decided about retiring and purging versions."""

from weightline.records.base import Data

MOST_RULINGS = 500
"""In one command."""


class Ruling(Data, tag="ruling"):
    """The version of this name has been retired. Each site keeps this, whether or not it has the version.

    No field is ever taken back, so rulings may be heard twice and in any order.
    """

    name: str
    binding: bool = False
    """Otherwise a cluster retired it before it joined, which affects only sites that import it later."""
    forced: bool = False
    """It is retired even where a deployment needs it."""
    purged: bool = False
    guests: tuple[str, ...] = ()
    """Those that may hear of it."""

    def merged(self, other: "Ruling | None") -> "Ruling":
        if other is None:
            return self
        return Ruling(
            self.name,
            self.binding or other.binding,
            self.forced or other.forced,
            self.purged or other.purged,
            tuple(sorted({*self.guests, *other.guests})),
        )


class Consent(Data, tag="consent"):
    """This site has agreed to one try at retiring a version. Meanwhile no deployment may come to need it."""

    name: str
    version: str
