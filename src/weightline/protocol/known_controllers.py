"""What an agent remembers of the controllers, for when those in its configuration have been replaced."""

from typing import Self

import msgspec

from weightline.common.files import write_secret
from weightline.net.pki.identity import Credentials
from weightline.records.base import Data

_FILE = "controllers.json"


class KnownControllers(Data):
    """The saved list of controllers.

    It is kept with the credentials, because the store's disk may be lost, or go to another cluster with the
    same names.
    """

    addresses: tuple[str, ...] = ()
    api: tuple[str, ...] = ()
    barred: frozenset[str] = frozenset()

    @classmethod
    def load(cls, credentials: Credentials) -> Self:
        try:
            return msgspec.json.decode((credentials.folder / _FILE).read_bytes(), type=cls)
        except (FileNotFoundError, ValueError):
            return cls()

    def save(self, credentials: Credentials) -> None:
        write_secret(credentials.folder / _FILE, msgspec.json.encode(self), durable=True)
