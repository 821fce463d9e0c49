"""One method for each call of the HTTP API."""

import logging
import os
import time
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from copy import copy
from functools import cached_property
from typing import TYPE_CHECKING, Any, Literal, Self, TypedDict, TypeVar, Unpack, cast, overload
from urllib.parse import quote, urlencode

import msgspec

from weightline.client.cluster_file import ClusterFile
from weightline.client.controllers import HEDGE_S, Call, Controllers, at_site
from weightline.client.events import EventStream
from weightline.client.given_up import GivenUp
from weightline.client.rolls import wait_until_settled
from weightline.client.tracker import SETTLED, OnChange, Tracker
from weightline.common.destination import UNANSWERED, Destination
from weightline.records import views
from weightline.records.joining import DAY_S, JoinToken, JoinTokenBody
from weightline.records.limits import MAX_PAGE_ITEMS
from weightline.records.reasons import Code, WeightlineError
from weightline.records.site_views import InvitationBody, JoinBody, OwnSiteBody, SiteView
from weightline.records.starts import State
from weightline.records.views import Page, StartView

if TYPE_CHECKING:
    from weightline.publish.division import PartsTable
    from weightline.publish.plan import PublishPlan
    from weightline.publish.publisher import Publisher
    from weightline.publish.upload import PublishProgress

Reply = TypeVar("Reply")
Noticed = TypeVar("Noticed", bound="Page[Any] | views.DeploymentView")
Params = Mapping[str, str | int | float]
MachineAction = Literal["cordon", "uncordon", "drain", "declare-dead", "forget"]
_Path = str | os.PathLike[str]

LONG_CALL_S = 3600.0
"""For calls that read or delete whole models."""
_BETWEEN_SITES_S = 60.0
_LARGE_STOP = 2_000
_NO_NAME = "(none)"
"""No deployment can have this name."""
_MAX_SEGMENT_BYTES = 4_000
"""A longer URL is refused before it reaches the API, in a way that looks like a broken controller."""

log = logging.getLogger(__name__)


class StartOptions(TypedDict, total=False):
    """The options of `weightline start`."""

    gpus: int | None
    runtime: str | None
    params: Params | None
    labels: Mapping[str, str] | None
    with_versions: Mapping[str, str] | None
    """Further versions to pin for each server."""
    machine: str | None
    """The only one to use."""
    machines: int | None
    """How many each replica spans, with `gpus` on each."""
    same: views.Same | None
    priority: int
    preemptible: bool
    """It gives way to any start of a higher `priority`."""
    anywhere: bool
    regions: str | Sequence[str]


class PublishOptions(TypedDict, total=False):
    """The options of `weightline publish`."""

    gpus: int | None
    warm: int | None
    only_in: Iterable[str]
    allow_guest: Iterable[str]
    machines: int | None
    part: Iterable[str] | str
    parts: "PartsTable | None"
    whole: bool
    include: Iterable[str]
    exclude: Iterable[str]
    in_place: bool
    repair: bool
    allow_incomplete: bool
    accept: Iterable[str]
    check: str | Sequence[str] | None
    on_progress: "Callable[[PublishProgress], None] | None"


class Client:
    """Talks to any controller that answers. Safe to share between threads.

    Every failure is a WeightlineError. CATALOG_UNAVAILABLE from a call that changes something means
    that the outcome is unknown.
    """

    def __init__(
        self,
        api: str | Sequence[str],
        token: str,
        *,
        ca_file: str | None = None,
        timeout_s: float = 9.0,
        site: str | None = None,
    ) -> None:
        token = token.strip()
        if not (token.isascii() and token.isprintable()):
            raise WeightlineError(Code.BAD_CONFIG, "the token has characters that no token has")
        self._controllers = Controllers([api] if isinstance(api, str) else api, ca_file)
        # An overloaded controller shares itself out by this name, so a runaway neighbour can't take our part.
        self._headers = {"Authorization": f"Bearer {token}", "User-Agent": f"weightline (pid {os.getpid()})"}
        self._timeout_s = timeout_s
        self._described: ClusterFile | None = None
        self._last_notice = ""
        self._by_site: dict[str | None, Client] = {site: self}
        self._address(site)

    def _address(self, site: str | None) -> None:
        if site == "":
            raise WeightlineError(Code.BAD_REQUEST, "the site is empty; leave it out for the cluster's own")
        self.site = site
        self._given_up = GivenUp(
            lambda key: self.call("DELETE", f"/v1/deployments/{_NO_NAME}", Page[StartView], key=key)
        )

    @classmethod
    def from_file(
        cls, path: _Path | Destination | None = None, *, timeout_s: float = 9.0, site: str | None = None
    ) -> Self:
        """Makes a client from a cluster file. With no path, uses the file that WEIGHTLINE_CLUSTER names."""
        if isinstance(path, Destination):
            site, path = path.site, path.cluster
        cluster = ClusterFile.load(path)
        client = cls(cluster.api, cluster.token, ca_file=cluster.ca_file, timeout_s=timeout_s)
        client._described = cluster
        return client.at(site)

    def at(self, site: str | None) -> Self:
        """A client on the same connections, whose calls that site answers. With `all`, lists are merged."""
        if site not in self._by_site:
            (other := copy(self))._address(site)
            self._by_site.setdefault(site, other)
        return cast(Self, self._by_site[site])

    @property
    def unanswered(self) -> tuple[str, ...]:
        """The sites whose items are missing from the list of `all` that this thread read last."""
        return UNANSWERED.get() or ()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def close(self) -> None:
        self._controllers.close()

    # Starts

    def start(
        self, version: str, replicas: int = 1, *, key: str | None = None, **options: Unpack[StartOptions]
    ) -> list[StartView]:
        """Returns once every replica is committed, as queued or refused."""
        key = _new_key() if key is None else key
        body = _starts_body(version, replicas, {**options, "key": key})
        try:
            self._given_up.settle()
            return self._told(self.call("POST", "/v1/starts", Page[StartView], body)).items
        except WeightlineError as error:
            if error.reason.code is not Code.CATALOG_UNAVAILABLE:
                raise
            message = f"{error}; the outcome is unknown, so retry with the key {key}"
            raise WeightlineError(Code.CATALOG_UNAVAILABLE, message, error.reason.cause) from None

    def estimate(
        self, version: str, replicas: int = 1, **options: Unpack[StartOptions]
    ) -> list[views.Estimate]:
        """Where `start` would put the replicas, and how soon they would be ready. It reserves nothing."""
        body = _starts_body(version, replicas, options)
        return self._told(self.call("POST", "/v1/estimates", Page[views.Estimate], body)).items

    def wait(self, starts: Iterable[StartView], timeout_s: float | None = None) -> list[StartView]:
        """Returns the starts once none is queued or placed. Raises TimeoutError."""
        starts = list(starts)
        if all(start.state in SETTLED for start in starts):
            return starts
        with self.tracker() as tracker:
            return tracker.wait(starts, timeout_s=timeout_s)

    def tracker(self, on_change: OnChange | None = None) -> Tracker:
        """Follows any number of starts on one event stream."""
        return Tracker(self.events, self.lookup, on_change)

    def events(self, after: str | None = None) -> EventStream:
        """Every change to a start from now, or from an earlier stream's `last_id`."""
        return EventStream(self._controllers, self._headers, after, self._timeout_s, self.site)

    def get_start(self, start_id: str) -> StartView:
        return self.call("GET", f"/v1/starts/{_segment(start_id)}", StartView)

    def lookup(self, ids: Iterable[str]) -> list[StartView]:
        """The starts that exist among `ids`, in their order."""
        return [
            start
            for batch in _batches(ids)
            for start in self.call("POST", "/v1/lookups", Page[StartView], views.LookupBody(batch)).items
        ]

    def starts(
        self,
        *,
        version: str | None = None,
        state: State | str | None = None,
        machine: str | None = None,
        deployment: str | None = None,
        newest_first: bool = False,
        page_size: int = MAX_PAGE_ITEMS,
    ) -> Iterator[StartView]:
        """`state` may list several with commas, and knows `live` and `ended`."""
        filters = {"version": version, "state": state, "machine": machine, "deployment": deployment}
        filters |= {"newest_first": str(newest_first).lower(), "limit": str(page_size)}
        return self._pages("/v1/starts", Page[StartView], filters)

    def stop(self, ids: str | Iterable[str] = (), *, version: str | None = None) -> list[StartView]:
        """Stops or cancels these starts, and every live start of `version`."""
        bodies = [views.StopBody(batch) for batch in _batches(ids, _LARGE_STOP)]
        if version is not None:
            # Stopped by id first, any number of starts take several short calls instead of one too long.
            live = [start.id for start in self.starts(version=version, state="queued,placed,running")]
            if len(live) > _LARGE_STOP:
                bodies += [views.StopBody(batch) for batch in _batches(live, _LARGE_STOP)]
            bodies.append(views.StopBody(version=version))
        pages = (self._change("POST", "/v1/stops", Page[StartView], body) for body in bodies)
        return list({start.id: start for page in pages for start in page.items}.values())

    def explain(self, start_id: str) -> views.Explanation:
        return self.call("GET", f"/v1/starts/{_segment(start_id)}/explanation", views.Explanation)

    def logs(self, start_id: str, max_bytes: int = 65_536, *, rank: int = 0) -> views.Logs:
        query = f"max_bytes={max_bytes}" + (f"&rank={rank}" if rank else "")
        return self.call("GET", f"/v1/starts/{_segment(start_id)}/logs?{query}", views.Logs)

    # Versions and copies

    def versions(self, *, files: bool = True, used_here: bool = False) -> Iterator[views.VersionView]:
        """Those of all sites, or with `used_here` only those that this site has saved or imported."""
        return self._pages(
            "/v1/versions",
            Page[views.VersionView],
            {"files": str(files).lower(), "used_here": "true" if used_here else None},
        )

    def get_version(self, version: str) -> views.VersionView:
        return self.call("GET", f"/v1/versions/{_segment(version)}", views.VersionView)

    @overload
    def publish(
        self,
        version: str,
        source: _Path,
        *,
        dry_run: Literal[False] = False,
        **options: Unpack[PublishOptions],
    ) -> views.VersionView: ...

    @overload
    def publish(
        self, version: str, source: _Path, *, dry_run: bool, **options: Unpack[PublishOptions]
    ) -> "views.VersionView | PublishPlan": ...

    def publish(
        self,
        version: str,
        source: _Path,
        *,
        gpus: int | None = None,
        warm: int | None = None,
        only_in: Iterable[str] = (),
        allow_guest: Iterable[str] = (),
        **options: Any,
    ) -> "views.VersionView | PublishPlan":
        """Uploads a folder or URL to the origin, and returns once the version is saved.

        With `dry_run` it saves nothing, and returns what it would save and on what evidence.
        """
        only_in, allow_guest = _names(only_in), _names(allow_guest)
        return self._publisher.publish(
            version,
            source,
            saved=self._saved_version,
            commit=lambda files, folders, division: self.save_version(
                version,
                files,
                gpus=(division.gpus or 1) if gpus is None else gpus,
                warm=warm,
                folders=folders,
                only_in=only_in,
                allow_guest=allow_guest,
                machines=division.machines,
                parts=division.parts,
            ),
            **options,
        )

    def save_version(
        self,
        version: str,
        files: Iterable[tuple[str, int, str]],
        *,
        gpus: int = 1,
        warm: int | None = None,
        folders: Iterable[str] = (),
        only_in: Iterable[str] = (),
        allow_guest: Iterable[str] = (),
        machines: int = 1,
        parts: Iterable[Iterable[str]] = (),
    ) -> views.VersionView:
        """Commits a manifest of (path, bytes, SHA-256) whose files are already at the origin.

        `parts` has each rank's own paths.
        """
        listed = tuple(views.FileView(*file) for file in files)
        body = views.VersionBody(
            listed,
            version,
            gpus=gpus,
            warm=warm,
            folders=tuple(folders),
            only_in=_names(only_in),
            allow_guest=_names(allow_guest),
            machines=machines,
            parts=tuple(map(_names, parts)),
        )
        path = f"/v1/versions/{_segment(version)}"
        # The controller checks every file at the origin first.
        return self.call("PUT", path, views.VersionView, body, timeout_s=self._timeout_s + len(listed) / 20)

    def warm(
        self, version: str, copies: int, *, keep: bool = False, labels: Mapping[str, str] | None = None
    ) -> views.VersionView:
        body = views.WarmBody(copies, keep, dict(labels or {}) or None)
        return self._change("POST", f"/v1/versions/{_segment(version)}/warm", views.VersionView, body)

    def retire(self, version: str, *, force: bool = False) -> views.VersionView:
        """Unless forced, it is refused while a deployment needs the version or a trusted site is silent."""
        path = f"/v1/versions/{_segment(version)}/retire" + ("?force=true" if force else "")
        return self._change("POST", path, views.VersionView)

    def purge(self, version: str, *, force: bool = False) -> views.Purged:
        """Spares the files while another cluster on the origin has the version, unless forced."""
        path = f"/v1/versions/{_segment(version)}/purge" + ("?force=true" if force else "")
        return self._long_call(path, views.Purged, None)

    def copies(self, *, version: str | None = None, machine: str | None = None) -> Iterator[views.CopyView]:
        return self._pages("/v1/copies", Page[views.CopyView], {"version": version, "machine": machine})

    def verify(self, machines: Iterable[str] = (), *, version: str | None = None) -> list[views.Verified]:
        """Has machines re-read their copies and repair what is damaged, and checks the origin's."""
        body = views.VerifyBody(tuple(machines), version)
        reply = self._long_call("/v1/verifications", Page[views.Verified], body)
        if reply.notice:
            log.warning("%s", reply.notice)
        return reply.items

    # Deployments

    def scale(
        self,
        name: str,
        version: str,
        replicas: int,
        *,
        gpus: int | None = None,
        runtime: str | None = None,
        params: Params | None = None,
        labels: Mapping[str, str] | None = None,
        max_surge: int | None = None,
        max_unavailable: int = 0,
        drain_s: float = 5.0,
        if_match: str | None = None,
        with_versions: Mapping[str, str] | None = None,
        min_ready_s: float = 0.0,
        canary: int | None = None,
        machines: int | None = None,
        same: views.Same | None = None,
        priority: int = 0,
        preemptible: bool = False,
    ) -> views.DeploymentView:
        """Sets the whole desired state of a deployment; with `if_match`, only if that is still its `etag`."""
        body = views.DeploymentBody(
            version,
            replicas,
            gpus,
            runtime,
            dict(params or {}),
            dict(labels or {}),
            max_surge=max_surge,
            max_unavailable=max_unavailable,
            drain_s=drain_s,
            min_ready_s=min_ready_s or None,
            canary=canary,
            machines=machines,
            same=same,
            priority=priority,
            preemptible=preemptible,
            with_versions=dict(with_versions or {}) or None,
        )
        path = f"/v1/deployments/{_segment(name)}"
        return self._told(self._change("PUT", path, views.DeploymentView, body, if_match=if_match))

    def update_deployment(
        self, name: str, *, if_match: str | None = None, create: bool = False, **changes: object
    ) -> views.DeploymentView:
        """Changes only the given arguments of `scale`. None gives the default, or removes a param."""
        path = f"/v1/deployments/{_segment(name)}" + ("?create=true" if create else "")
        if "with_versions" in changes:
            changes["with"] = changes.pop("with_versions")
        return self._told(self._change("PATCH", path, views.DeploymentView, changes, if_match=if_match))

    def rollback(self, name: str, *, if_match: str | None = None) -> views.DeploymentView:
        """Rolls a deployment to the latest earlier release that served."""
        path = f"/v1/deployments/{_segment(name)}/rollback"
        return self._change("POST", path, views.DeploymentView, if_match=if_match)

    def promote(self, name: str, *, if_match: str | None = None) -> views.DeploymentView:
        """Moves a deployment's other replicas to its canary's release."""
        path = f"/v1/deployments/{_segment(name)}/promote"
        return self._change("POST", path, views.DeploymentView, if_match=if_match)

    def releases(self, name: str) -> list[views.ReleaseView]:
        """A deployment's recent releases, newest first."""
        return self.call("GET", f"/v1/deployments/{_segment(name)}/releases", Page[views.ReleaseView]).items

    def wait_for_deployment(
        self,
        deployment: views.DeploymentView | str,
        timeout_s: float | None = None,
        on_poll: Callable[[views.DeploymentView], None] = lambda _: None,
    ) -> views.DeploymentView:
        """Returns the deployment once it is `settled`, or raises TimeoutError.

        It fails if the release halts, keeps failing or is replaced by another. Given only a name, it waits
        for the release that the deployment has now.
        """
        if isinstance(deployment, str):
            deployment = self.get_deployment(deployment)

        def failed_at(name: str) -> float | None:
            failed = self.starts(deployment=name, state=State.FAILED, newest_first=True, page_size=1)
            return next((start.ended_at for start in failed), None)

        return wait_until_settled(deployment, self.get_deployment, failed_at, timeout_s, on_poll)

    def endpoints(self, deployment: str) -> list[StartView]:
        """The replicas that should get traffic now."""
        return list(self._pages(f"/v1/deployments/{_segment(deployment)}/endpoints", Page[StartView], {}))

    def deployments(self) -> Iterator[views.DeploymentView]:
        return self._pages("/v1/deployments", Page[views.DeploymentView], {})

    def get_deployment(self, name: str) -> views.DeploymentView:
        return self.call("GET", f"/v1/deployments/{_segment(name)}", views.DeploymentView)

    def delete_deployment(self, name: str) -> list[StartView]:
        """Returns the replicas that it stops."""
        return self._change("DELETE", f"/v1/deployments/{_segment(name)}", Page[StartView]).items

    # The fleet

    def machines(self, *, state: str | None = None, rack: str | None = None) -> Iterator[views.MachineView]:
        return self._pages("/v1/machines", Page[views.MachineView], {"state": state, "rack": rack})

    def get_machine(self, name: str) -> views.MachineView:
        return self.call("GET", f"/v1/machines/{_segment(name)}", views.MachineView)

    def manage(
        self,
        action: MachineAction,
        machines: str | Iterable[str],
        *,
        within_s: float | None = None,
        hedge_s: float = HEDGE_S,
    ) -> list[views.MachineView]:
        """Returns those of the machines that still exist afterwards. `within_s` gives a drain a deadline."""
        body = views.DrainBody((machines,) if isinstance(machines, str) else tuple(machines), within_s)
        return self._change(
            "POST", f"/v1/fleet/{action}", Page[views.MachineView], body, hedge_s=hedge_s
        ).items

    def sites(self) -> Iterator[SiteView]:
        """The fleet's sites, as this one sees them."""
        return self._pages("/v1/sites", Page[SiteView], {})

    def describe_site(
        self,
        name: str | None = None,
        *,
        region: str | None = None,
        addresses: Sequence[str] | None = None,
        dial_out: bool = False,
    ) -> SiteView:
        """Names this cluster, or says where other sites reach it."""
        body = OwnSiteBody(name, region, None if addresses is None else tuple(addresses), dial_out)
        return self._change("PATCH", "/v1/site", SiteView, body)

    def invite_site(
        self,
        name: str | None = None,
        *,
        region: str | None = None,
        guest: bool = False,
        valid_s: float = DAY_S,
    ) -> JoinToken:
        """Makes an invitation for one cluster. The name and region bind it."""
        return self._slow_call(
            "/v1/site/invitations", JoinToken, InvitationBody(name, region, guest, valid_s)
        )

    def join_sites(
        self,
        token: str,
        name: str | None = None,
        *,
        region: str | None = None,
        addresses: Sequence[str] | None = None,
        dial_out: bool = False,
    ) -> SiteView:
        """Joins the fleet that made the invitation. It is safe to repeat."""
        body = JoinBody(name, region, None if addresses is None else tuple(addresses), dial_out, token=token)
        return self._slow_call("/v1/site/join", SiteView, body)

    def remove_site(self, name: str) -> SiteView:
        return self._change("DELETE", f"/v1/sites/{_segment(name)}", SiteView)

    def join_token(self, valid_s: float = DAY_S) -> JoinToken:
        """Makes a token with which any number of machines can enrol for that long."""
        return self.call("POST", "/v1/join-tokens", JoinToken, JoinTokenBody(valid_s))

    def cluster(self) -> views.ClusterView:
        """Answers even without a catalog majority."""
        return self.call("GET", "/v1/cluster", views.ClusterView)

    def status(self) -> views.StatusView:
        return self.call("GET", "/v1/status", views.StatusView)

    # Plumbing

    def call(
        self,
        method: str,
        path: str,
        reply: type[Reply],
        body: object = None,
        *,
        timeout_s: float | None = None,
        hedge_s: float = HEDGE_S,
        if_match: str | None = None,
        key: str | None = None,
        headers: Mapping[str, str] = {},
    ) -> Reply:
        """Any call of the API, with failover."""
        headers = {**self._headers, **headers}
        if if_match is not None:
            headers["If-Match"] = quote(if_match, safe='*"/, ', errors="replace")
        if method != "GET":
            # A copy of this call may sit in a paused controller, and must not undo a later one.
            headers["Idempotency-Key"] = key or _new_key()
            headers["Content-Type"] = "application/json"
        try:
            encoded = None if body is None else msgspec.json.encode(body)
        except UnicodeEncodeError as error:
            raise WeightlineError(Code.BAD_REQUEST, f"{error.object!r} is not valid text") from None
        call = Call(method, at_site(path, self.site), encoded, headers, timeout_s or self._timeout_s)
        answer = self._controllers.ask(call, hedge_s)
        try:
            decoded = msgspec.json.decode(answer.body, type=reply)
        except msgspec.DecodeError as error:
            message = f"cannot read the reply of {answer.controller.url}: {error}"
            raise WeightlineError(Code.BAD_CONFIG, message) from None
        if isinstance(decoded, Page):
            UNANSWERED.set(None if decoded.unanswered is msgspec.UNSET else decoded.unanswered)
        return decoded

    def _slow_call(self, path: str, reply: type[Reply], body: object) -> Reply:
        """For one that waits for the origin and for another site."""
        return self.call("POST", path, reply, body, timeout_s=_BETWEEN_SITES_S, hedge_s=_BETWEEN_SITES_S / 2)

    def _change(
        self,
        method: str,
        path: str,
        reply: type[Reply],
        body: object = None,
        if_match: str | None = None,
        hedge_s: float = HEDGE_S,
    ) -> Reply:
        """A call that could undo a later one, or be undone by an earlier one."""
        self._given_up.settle()
        return self._given_up.make(
            lambda key, limit_s: self.call(
                method, path, reply, body, timeout_s=limit_s, hedge_s=hedge_s, if_match=if_match, key=key
            ),
            self._timeout_s,
        )

    def _told(self, reply: Noticed, heading: str = "Note") -> Noticed:
        """Logs a reply's notice, unless it has just been logged."""
        if reply.notice and reply.notice != self._last_notice:
            self._last_notice = reply.notice
            log.warning("%s: %s", heading, reply.notice)
        return reply

    @cached_property
    def _publisher(self) -> "Publisher":
        # Imported late, because its storage libraries would slow every other command.
        from weightline.publish.publisher import Publisher

        cluster = self._described
        if cluster is None or cluster.origin is None:
            raise WeightlineError(Code.BAD_CONFIG, "publishing needs a cluster file that names the `origin`")
        # A bucket's certificate comes from a public authority, not from the cluster's.
        ca_file = cluster.ca_file if cluster.origin.startswith("https:") else None
        return Publisher(
            cluster.origin, cluster.origin_token or cluster.token, ca_file, cluster.origin_options
        )

    def _saved_version(self, version: str) -> views.VersionView | None:
        try:
            path = f"/v1/versions/{_segment(version)}"
            return self.call("GET", path, views.VersionView, headers={views.PUBLISHING_HEADER: "true"})
        except WeightlineError as error:
            if error.reason.code is Code.UNKNOWN_VERSION:
                return None
            raise

    def _long_call(self, path: str, reply: type[Reply], body: object) -> Reply:
        """Too costly to do twice at once, so a quick call finds a working controller first."""
        self.call("POST", "/v1/lookups", Page[StartView], views.LookupBody(()))
        return self.call("POST", path, reply, body, timeout_s=LONG_CALL_S, hedge_s=60)

    def _pages(
        self, path: str, page: type[Page[Reply]], filters: Mapping[str, str | None]
    ) -> Iterator[Reply]:
        query = {name: value for name, value in filters.items() if value is not None}
        # The API takes an empty filter for none, so an unset shell variable would list everything.
        if empty := [name for name, value in query.items() if not value]:
            raise WeightlineError(
                Code.BAD_REQUEST, f"the {empty[0]} to list is empty; to list all, leave it out"
            )
        missing: set[str] = set()
        while True:
            reply = self.call("GET", f"{path}?{urlencode(query, errors='replace')}", page)
            self._told(reply, "Note" if reply.items or reply.unanswered else "Nothing is listed")
            if missing := missing.union(reply.unanswered or ()):
                UNANSWERED.set(tuple(sorted(missing)))
            yield from reply.items
            if reply.next is None:
                return
            query["cursor"] = reply.next


def _starts_body(version: str, replicas: int, options: Mapping[str, Any]) -> views.StartsBody:
    fields = {
        name: dict(value) or None if isinstance(value, Mapping) else value for name, value in options.items()
    }
    regions = fields.pop("regions", None) or ()
    body = views.StartsBody(
        version, replicas, regions=(regions,) if isinstance(regions, str) else tuple(regions)
    )
    return msgspec.structs.replace(body, **fields)


def _new_key() -> str:
    return f"{int(time.time()):x}-{os.urandom(12).hex()}"


def _segment(name: str) -> str:
    if not name:
        raise WeightlineError(Code.BAD_REQUEST, "a name or id is empty")
    if len(segment := quote(name, safe=":", errors="replace")) > _MAX_SEGMENT_BYTES:
        raise WeightlineError(Code.BAD_REQUEST, f"a name or id of {len(name):,} characters is far too long")
    return segment


def _names(given: str | Iterable[str]) -> tuple[str, ...]:
    return (given,) if isinstance(given, str) else tuple(given)


def _batches(names: str | Iterable[str], size: int = MAX_PAGE_ITEMS) -> list[tuple[str, ...]]:
    listed = _names(names)
    return [listed[first : first + size] for first in range(0, len(listed), size)]
