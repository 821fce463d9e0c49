"""Who may do what in a fleet that several teams share."""

from weightline.records.base import Data


class Team(Data, tag="team"):
    """It owns the versions and deployments whose names begin with its own and a slash."""

    name: str
    gpus: int | None = None
    """Its quota in this site. None is no limit."""


class NamedToken(Data, tag="token"):
    """A token that was made through the API. Its name is the principal of each call that carries it."""

    name: str
    sha256: str
    role: str
    team: str = ""
    expires_at: float | None = None
    revoked: bool = False
