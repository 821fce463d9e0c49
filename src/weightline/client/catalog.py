"""The calls that look after the catalog's replicas."""

import os
import shutil
import socket
from collections.abc import Callable, Collection, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from http.client import HTTPException
from itertools import compress
from pathlib import Path
from tempfile import NamedTemporaryFile
from urllib.parse import urlencode, urlsplit

import msgspec

from weightline.client.calls import Client
from weightline.client.calls.base import LONG_CALL_S, segment
from weightline.client.controllers import Call, at_site
from weightline.common.files import sync
from weightline.etcd.backup import BackupInfo, backup_target, check_backup
from weightline.records import replicas as views
from weightline.records.reasons import Code, WeightlineError
from weightline.records.views import Page

_PROBE_S = 2.0
_REFUSALS = (Code.UNAUTHORIZED, Code.FORBIDDEN, Code.OVERLOADED)
"""Only a controller that runs gives these."""


class CatalogClient(Client):
    """A client that can also back up and restore the catalog, and change its controllers."""

    def catalog(self) -> views.CatalogView:
        """Shows the replicas, and whom they are waiting for. It works without a majority."""
        return self.call("GET", "/v1/catalog", views.CatalogView)

    def shared_settings(self) -> views.SharedSettings:
        """Reads the settings that a new controller should take over."""
        return self.call("GET", "/v1/catalog/settings", views.SharedSettings)

    def ask_each(self, replicas: Collection[views.ReplicaView]) -> list[views.CatalogView]:
        """The views of those that answer."""

        def ask(replica: views.ReplicaView) -> views.CatalogView | None:
            with suppress(WeightlineError), self._client_of(replica.api) as client:
                return client.catalog()
            return None

        with ThreadPoolExecutor() as pool:
            return list(filter(None, pool.map(ask, replicas)))

    def backups(self) -> list[views.BackupView]:
        """Lists those that the leader has left in any store, newest first. It works without a majority."""
        return self._told(self.call("GET", "/v1/catalog/backups", Page[views.BackupView])).items

    def back_up(self, path: Path, *, stored: str | None = None) -> BackupInfo:
        """Saves the catalog as it is, or as it is in the `stored` backup of that name.

        The file appears only once it is whole, checked and on disk. A link is followed, and stays.
        """
        source = "/v1/catalog/backup" if stored is None else f"/v1/catalog/backups/{segment(stored)}"
        reach = self._access.current()
        path, headers = backup_target(path), reach.headers
        with NamedTemporaryFile(dir=path.parent, prefix=f".{path.name}.") as draft:
            answer = reach.controllers.ask(
                Call("GET", at_site(source, self.site), None, headers, LONG_CALL_S if stored else 30.0, True)
            )
            try:
                shutil.copyfileobj(answer.response, draft)
            except (ConnectionError, TimeoutError, HTTPException):
                raise WeightlineError(
                    Code.CATALOG_UNAVAILABLE, f"{answer.controller.url} broke off the backup; try again"
                ) from None
            finally:
                answer.connection.close()
            draft.flush()
            os.fsync(draft.fileno())
            info = check_backup(Path(draft.name), any_format=True)
            backup_target(path)
            os.link(draft.name, finished := f"{draft.name}.whole")
            os.replace(finished, path)
        sync(path.parent)
        return info

    def restore(
        self,
        path: Path,
        *,
        discard: int | None = None,
        without: Sequence[str] = (),
        drill: bool = False,
        take_over: bool = False,
    ) -> views.NewGeneration:
        """Another cluster's backup needs `drill`, to rehearse, or `take_over`, if that cluster is lost."""
        check_backup(path)
        probe = {"probed": "true", "answered": ",".join(self._answering(without))}
        purpose = {name: "true" for name, given in (("drill", drill), ("take_over", take_over)) if given}
        query = urlencode({"discard": discard or "", "without": ",".join(without)} | probe | purpose)

        def send(stopped: bool) -> views.NewGeneration:
            how = f"restore?{query}{'&stopped=true' * stopped}"
            return self._begin_generation(how, path.read_bytes(), "application/octet-stream")

        return self._go_on_without(without, send)

    def accept_loss(self, without: Sequence[str]) -> views.NewGeneration:
        """Goes on without the awaited controllers. Writes that only they held are lost."""

        def send(stopped: bool) -> views.NewGeneration:
            body = views.AcceptLossBody(tuple(without), True, self._answering(without), stopped)
            return self._begin_generation("accept-loss", msgspec.json.encode(body), "application/json")

        return self._go_on_without(without, send)

    def recover_versions(self, *, all: bool = False, force: bool = False) -> views.NewGeneration:
        """`all` also saves other clusters' versions. `force` goes on without the origin's lost records."""
        self.catalog()
        query = "&".join(["all=true"] * all + ["force=true"] * force)
        path = f"/v1/catalog/recover-versions?{query}".removesuffix("?")
        return self.call("POST", path, views.NewGeneration, timeout_s=LONG_CALL_S, hedge_s=LONG_CALL_S)

    def replace_controller(self, old: str, new: views.ReplacementBody) -> views.CatalogView:
        """Gives a controller's place to a new one. The old one votes until the new one has caught up."""
        return self.call("PUT", f"/v1/catalog/replicas/{segment(old)}", views.CatalogView, new)

    def add_controller(self, new: views.ReplacementBody) -> views.CatalogView:
        """Adds a controller, which votes once it has started and caught up."""
        return self.call("POST", "/v1/catalog/replicas", views.CatalogView, new)

    def _client_of(self, api: str) -> "CatalogClient":
        cluster = self._access.current().cluster
        return CatalogClient(api, cluster.token, ca_file=cluster.ca_file, timeout_s=_PROBE_S)

    def _answering(self, names: Collection[str]) -> tuple[str, ...]:
        """Which of these controllers answer the client. One that is cut off cannot find that out."""

        def answers(replica: views.ReplicaView) -> bool:
            try:
                with self._client_of(replica.api) as client:
                    return client.catalog().controller == replica.name
            except WeightlineError as error:
                return error.reason.code in _REFUSALS

        named = [replica for replica in self.catalog().replicas if replica.name in names]
        with ThreadPoolExecutor() as pool:
            return tuple(replica.name for replica in compress(named, pool.map(answers, named)))

    def _go_on_without(
        self, names: Collection[str], send: Callable[[bool], views.NewGeneration]
    ) -> views.NewGeneration:
        """A controller that hears nobody needs the client to have seen that the others are stopped."""
        try:
            return send(False)
        except WeightlineError as error:
            if error.reason.cause != views.SEEMS_CUT_OFF:
                raise
            if not all(
                _refuses_connections(each.api) for each in self.catalog().replicas if each.name in names
            ):
                raise
        return send(True)

    def _begin_generation(self, how: str, body: bytes, content_type: str) -> views.NewGeneration:
        """Goes to one controller only. A second would begin another, or advise discarding the first one's."""
        advice = "see with `weightline catalog status` whether a new generation has begun"
        self.catalog()  # Finds a controller that answers.
        reach = self._access.current()
        headers = {**reach.headers, "Content-Type": content_type}
        call = Call(
            "POST",
            at_site(f"/v1/catalog/{how}", self.site),
            body,
            headers,
            LONG_CALL_S,
            instead_of_retrying=advice,
        )
        return msgspec.json.decode(reach.controllers.ask(call, LONG_CALL_S).body, type=views.NewGeneration)


def _refuses_connections(url: str) -> bool:
    place = urlsplit(url)
    try:
        socket.create_connection((place.hostname, place.port or 443), _PROBE_S).close()
    except OSError as error:
        return isinstance(error, ConnectionRefusedError)
    return False
