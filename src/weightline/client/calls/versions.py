"""The calls about versions and their copies."""

import json
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from contextlib import suppress
from typing import TYPE_CHECKING, Any, Literal, TypedDict, Unpack, overload

from msgspec import to_builtins
from msgspec.structs import replace

from weightline.client.calls.base import LONG_CALL_S, AnyPath, Reply, log, names_in, segment
from weightline.client.calls.mirrors import MirrorCalls
from weightline.client.calls.sites import SiteCalls
from weightline.records import views
from weightline.records.headers import TERMS_HEADER
from weightline.records.mirrors import MirrorView
from weightline.records.names import check_version, model_of
from weightline.records.reasons import NOT_ALLOWED_HERE, Code, WeightlineError
from weightline.records.retention import RetentionBody, RetentionView
from weightline.records.teams import TOKEN_PREFIX, TOKEN_UNKNOWN_AT_ORIGIN, OriginPass
from weightline.records.versions import Terms
from weightline.records.views import Page, StartView

if TYPE_CHECKING:
    from weightline.publish.division import PartsTable
    from weightline.publish.plan import PublishPlan
    from weightline.publish.publisher import Publisher
    from weightline.publish.upload import PublishProgress

_SAVE_HEDGE_S = 3.0
"""Among sites a publish's calls take many round trips, and a second controller would repeat them all."""


class PublishOptions(TypedDict, total=False):
    """The options of `weightline publish`."""

    gpus: int | None
    warm: int | None
    base: str | None
    base_dir: AnyPath | None
    in_memory: bool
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
    signed_by: AnyPath | None
    on_progress: "Callable[[PublishProgress], None] | None"


class VersionCalls(MirrorCalls, SiteCalls):
    """Versions and copies."""

    _publishing: "tuple[Publisher, object] | None" = None
    """The last publisher, and the settings that it was made from."""

    def versions(self, *, files: bool = True, used_here: bool = False) -> Iterator[views.VersionView]:
        """Those of all sites, or with `used_here` only those that this site has saved or imported."""
        return self._pages(
            "/v1/versions",
            Page[views.VersionView],
            {"files": str(files).lower(), "used_here": "true" if used_here else None},
        )

    def get_version(self, version: str, *, latest: bool = False) -> views.VersionView:
        """Reads a version, with its files and checksums. With `latest`, give a NAME for its newest tag."""
        return self.call(
            "GET", f"/v1/versions/{segment(version)}" + "?latest=true" * latest, views.VersionView
        )

    @overload
    def publish(
        self,
        version: str,
        source: AnyPath,
        *,
        dry_run: Literal[False] = False,
        **options: Unpack[PublishOptions],
    ) -> views.VersionView: ...

    @overload
    def publish(
        self, version: str, source: AnyPath, *, dry_run: bool, **options: Unpack[PublishOptions]
    ) -> "views.VersionView | PublishPlan": ...

    def publish(
        self,
        version: str,
        source: AnyPath,
        *,
        gpus: int | None = None,
        warm: int | None = None,
        only_in: Iterable[str] = (),
        allow_guest: Iterable[str] = (),
        in_memory: bool = False,
        **options: Any,
    ) -> "views.VersionView | PublishPlan":
        """Uploads a folder or URL to the origin, and returns once the version is saved.

        With `dry_run` it saves nothing, and returns what it would save and on what evidence.
        """
        if options.get("base") == "latest":
            options["base"] = self._latest_base(version)
            options["base_dir"] = options["base"] and options.get("base_dir")
        only_in, guests = (tuple(sorted({*names_in(given)})) for given in (only_in, allow_guest))
        return self._at_origin(
            lambda publisher: publisher.publish(
                version,
                source,
                saved=self._saved_version,
                mirrors=self._mirrors_to_write,
                terms=Terms(only_in=only_in, guests=guests, in_memory=in_memory),
                commit=lambda files, folders, division, terms, patches, address: self.save_version(
                    version,
                    files,
                    gpus=(division.gpus or 1) if gpus is None else gpus,
                    warm=warm,
                    folders=folders,
                    only_in=terms.only_in,
                    allow_guest=terms.guests,
                    machines=division.machines,
                    parts=division.parts,
                    base=options["base"] if patches else None,
                    patches=patches,
                    in_memory=terms.in_memory,
                    published_from=address,
                ),
                **options,
            )
        )

    def pull(
        self, version: str, folder: AnyPath, *, on_progress: "Callable[[PublishProgress], None] | None" = None
    ) -> views.VersionView:
        """Downloads a version from the origin or a mirror, and verifies it. A second call resumes the first.

        The folder gets no file until all are verified, and nothing in it is replaced.
        """
        saved = self._readable(version, "`pull`")
        self._at_origin(
            lambda publisher: publisher.pull(saved, folder, self._mirrors_to_write(), on_progress)
        )
        return saved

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
        base: str | None = None,
        patches: Iterable[views.PatchBody] = (),
        in_memory: bool = False,
        published_from: str | None = None,
    ) -> views.VersionView:
        """Commits a manifest of (path, bytes, SHA-256) whose files are already at the origin.

        `parts` has each rank's own paths. `patches` are its delta files from `base`, which are there too.
        """
        listed = tuple(views.FileView(*file) for file in files)
        body = views.VersionBody(
            listed,
            version,
            gpus=gpus,
            warm=warm,
            folders=tuple(folders),
            only_in=names_in(only_in),
            allow_guest=names_in(allow_guest),
            machines=machines,
            parts=tuple(map(names_in, parts)),
            base=base,
            patches=tuple(patches),
            in_memory=in_memory,
            published_from=published_from,
        )
        path = f"/v1/versions/{segment(version)}"
        # The controller checks every file at the origin first.
        timeout_s = self._timeout_s + len(listed) / 20
        return self.call("PUT", path, views.VersionView, body, timeout_s=timeout_s, hedge_s=_SAVE_HEDGE_S)

    def warm(
        self, version: str, copies: int, *, keep: bool = False, labels: Mapping[str, str] | None = None
    ) -> views.VersionView:
        """Fetches copies ahead of any start. With `keep`, that many stay on disk while they are idle."""
        body = views.WarmBody(copies, keep, dict(labels or {}) or None)
        return self._change("POST", f"/v1/versions/{segment(version)}/warm", views.VersionView, body)

    def retire(self, version: str, *, force: bool = False) -> views.VersionView:
        """Unless forced, a deployment that needs the version refuses it, and an absent site delays it."""
        path = f"/v1/versions/{segment(version)}/retire" + ("?force=true" if force else "")
        return self._change("POST", path, views.VersionView)

    def purge(self, version: str, *, force: bool = False) -> views.Purged:
        """Spares the files while another cluster on the origin has the version, unless forced."""
        path = f"/v1/versions/{segment(version)}/purge" + ("?force=true" if force else "")
        return self._long_call(path, views.Purged, None)

    def retain(
        self, name: str, last: int, *, used_within_s: float | None = None, dry_run: bool = False
    ) -> RetentionView:
        """Sets the name's standing rule, and returns once it has been applied for the first time."""
        path = f"/v1/retention/{segment(name)}"
        before = self._change("PUT", path, RetentionView, RetentionBody(last, used_within_s, dry_run))
        if dry_run or before.problem or not before.due:
            return before
        after = self._long_call(path, RetentionView, None)
        # The leader may have been quicker.
        gone = {*before.due, *after.purged} - {*after.due, *after.spared}
        return after if after.problem or after.last != last else replace(after, purged=tuple(sorted(gone)))

    def retention(self) -> Iterator[RetentionView]:
        """Lists the rules of `retain`."""
        return self._pages("/v1/retention", Page[RetentionView], {})

    def delete_retention(self, name: str) -> RetentionView:
        """Withdraws a name's rule, so that all its tags are kept."""
        return self._change("DELETE", f"/v1/retention/{segment(name)}", RetentionView)

    def copies(self, *, version: str | None = None, machine: str | None = None) -> Iterator[views.CopyView]:
        """Lists the verified copies, with their pins."""
        return self._pages("/v1/copies", Page[views.CopyView], {"version": version, "machine": machine})

    def verify(
        self, machines: Iterable[str] = (), *, version: str | None = None, signed_by: AnyPath | None = None
    ) -> list[views.Verified]:
        """Has machines re-read their copies and repair what is damaged, and checks the origin's.

        With the file of a public key, it then reads the version from the origin, and raises unless that key
        has signed just those bytes.
        """
        if signed_by is not None:
            from weightline.publish.signatures import read_key

            if version is None:
                raise WeightlineError(Code.BAD_REQUEST, "--signed-by needs a version, as NAME:TAG")
            key, results = read_key(signed_by), self.verify(machines, version=version)
            saved = self._readable(version, "--signed-by")
            self._at_origin(lambda publisher: publisher.check_signature(saved, key, self._mirrors_to_write()))
            return results
        body = views.VerifyBody(names_in(machines), version)
        reply = self._long_call("/v1/verifications", Page[views.Verified], body)
        if reply.notice:
            log.warning("%s", reply.notice)
        return reply.items

    @property
    def _publisher(self) -> "Publisher":
        # Imported late, because its storage libraries would slow every other command.
        from weightline.publish.publisher import Publisher

        reach = self._access.current()
        cluster, settings = reach.cluster, (reach.cluster, reach.authorities)
        if cluster.origin is None:
            raise WeightlineError(Code.BAD_CONFIG, "this needs a cluster file that names the `origin`")
        given = self._origin_token()
        if self._publishing is None or self._publishing[1] != settings:
            self._publishing = (
                Publisher(cluster.origin, given, cluster.ca_file, cluster.origin_options),
                settings,
            )
        self._publishing[0].use(given)
        return self._publishing[0]

    def _origin_token(self) -> str:
        """A named token is exchanged for a pass. A bucket needs none, and only some roles get one."""
        cluster = self._access.current().cluster
        if not (token := cluster.origin_token or cluster.token).startswith(TOKEN_PREFIX):
            return token
        try:
            return self.at(None).call("GET", "/v1/origin-pass", OriginPass).token or token
        except WeightlineError as error:
            if error.reason.code is not Code.FORBIDDEN or (cluster.origin or "").startswith("http"):
                raise
        return token

    def _at_origin(self, work: "Callable[[Publisher], Reply]", may_repeat: bool = True) -> Reply:
        """Work that a rotation of tokens interrupts begins again, and skips the files that are done."""
        first, cluster = (publisher := self._publisher).token, self._access.current().cluster
        is_pass = first not in (cluster.origin_token, cluster.token)
        try:
            with publisher.renewing(self._origin_token):
                return work(publisher)
        except WeightlineError as error:
            if TOKEN_UNKNOWN_AT_ORIGIN not in str(error):
                raise
            if may_repeat and (is_pass or self._origin_token() != first):
                return self._at_origin(work, may_repeat=False)
            if not is_pass:
                raise
            message = (
                f"the origin at {cluster.origin} does not know the pass that the "
                "controllers gave for this token, or it has ended; if the token is still valid, upgrade the "
                "origin, or check that it has the controllers' clock and write token"
            )
            raise WeightlineError.of(replace(error.reason, message=message)) from None

    def _mirrors_to_write(self) -> list[MirrorView]:
        """What a publisher does not write is copied later."""
        with suppress(WeightlineError):
            return self.mirrors(progress=False)
        return []

    def _readable(self, version: str, by: str) -> views.VersionView:
        saved = self.get_version(version)
        if saved.purged:
            raise WeightlineError(Code.VERSION_RETIRED, f"{version} has been purged, so its files are gone")
        own = next((site for site in self.sites() if site.own), None) if saved.only_in else None
        if own and not own.guest and {own.name, own.region}.isdisjoint(saved.only_in):
            message = f"{version} may be held only in {', '.join(saved.only_in)}, so {by} cannot read it here"
            raise WeightlineError(Code.FORBIDDEN, message, NOT_ALLOWED_HERE)
        return saved

    def _latest_base(self, version: str) -> str | None:
        """A publish that is repeated keeps the base that it had."""
        check_version(version)
        if known := self._saved_version(version, None):
            return known.base
        try:
            return self.get_version(model_of(version), latest=True).version
        except WeightlineError as error:
            if error.reason.code is not Code.UNKNOWN_VERSION:
                raise
        log.warning("No delta is made, since %s has no earlier tag.", model_of(version))
        return None

    def _saved_version(self, version: str, terms: Terms | None) -> views.VersionView | None:
        stated = {TERMS_HEADER: json.dumps(to_builtins(terms))} if terms else {}
        try:
            path = f"/v1/versions/{segment(version)}"
            headers = {**stated, views.PUBLISHING_HEADER: "true"}
            return self.call("GET", path, views.VersionView, headers=headers, hedge_s=_SAVE_HEDGE_S)
        except WeightlineError as error:
            if error.reason.code is Code.UNKNOWN_VERSION:
                return None
            raise

    def _long_call(self, path: str, reply: type[Reply], body: object) -> Reply:
        """Too costly to do twice at once, so a quick call finds a working controller first."""
        self.call("POST", "/v1/lookups", Page[StartView], views.LookupBody(()))
        return self.call("POST", path, reply, body, timeout_s=LONG_CALL_S, hedge_s=60)
