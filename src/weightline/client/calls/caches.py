"""Shares a replica's compile cache: reads it through a controller, publishes it, and names it."""

from collections.abc import Iterator, Mapping
from hashlib import sha256
from itertools import count
from pathlib import Path
from tempfile import TemporaryDirectory

from weightline.client.calls.base import segment
from weightline.client.calls.deployments import DeploymentCalls
from weightline.client.calls.teams import TeamCalls
from weightline.client.calls.versions import VersionCalls
from weightline.records import views
from weightline.records.manifests import check_paths
from weightline.records.reasons import Code, WeightlineError
from weightline.records.shared_caches import MOST_READ_BYTES, MOST_SPANS, Span
from weightline.records.starts import CACHE, State
from weightline.records.teams import owner_of

_REPLICAS_TRIED = 5


class CacheCalls(DeploymentCalls, VersionCalls, TeamCalls):
    """Compile caches."""

    def share_cache(self, name: str) -> views.DeploymentView:
        """Publishes a running replica's sealed cache, and gives it to the deployment's later replicas.

        No running replica restarts. The version is `NAME-cache:TAG`, and the reply has it as `shared_cache`.
        """
        deployment = self.get_deployment(name)
        if CACHE in deployment.with_versions:
            raise WeightlineError(Code.CONFLICT, f"{name} already has a cache, by --with {CACHE}=")
        teams = {team.name for team in self.teams()}
        models = [*map(self.get_version, (deployment.version, *deployment.with_versions.values()))]
        for model in models:
            if owner_of(model.version, teams) not in ("", owner_of(name, teams)):
                message = (
                    f"a cache may hold weights, and {model.version} is of a team that does not own {name}"
                )
                raise WeightlineError(Code.FORBIDDEN, message)
        # For the same reason it may go only where all of those may.
        only_in, *others = {model.only_in for model in models if model.only_in} or {()}
        if others:
            message = f"a cache may hold weights, and the versions of {name} differ in --only-in"
            raise WeightlineError(Code.CONFLICT, message)
        guests = set.intersection(*({*model.allow_guest} for model in models))
        release = deployment.version, deployment.runtime
        running = self.starts(deployment=name, state=State.RUNNING)
        fit = [each for each in running if (each.version, each.runtime) == release and each.cache_dir]
        problem = WeightlineError(
            Code.CONFLICT, f"no replica of {name} runs {release[0]} with a cache folder"
        )
        for start in fit[:_REPLICAS_TRIED]:
            with TemporaryDirectory(prefix="weightline-cache-") as folder:
                try:
                    listing = self._copy_cache(start.id, Path(folder))
                except WeightlineError as error:
                    problem = error
                    continue
                include = ["*", ".*"] if any("/." in f"/{path}" for path in listing.files) else []
                tags = (sha256(f"{start.id} {listing.seal} {n}".encode()).hexdigest()[:12] for n in count())
                names = (f"{name}-cache:{tag}" for tag in tags)
                saved = self.publish(
                    next(
                        each
                        for each in names
                        if not ((had := self._saved_version(each, None)) and had.retired)
                    ),
                    folder,
                    gpus=0,
                    warm=0,
                    only_in=only_in,
                    allow_guest=guests,
                    whole=True,
                    include=include,
                    allow_incomplete=True,
                )
            body = views.SharedCacheBody(saved.version, *release)
            return self._change("PUT", f"/v1/deployments/{segment(name)}/cache", views.DeploymentView, body)
        raise problem

    def _copy_cache(self, start_id: str, folder: Path) -> views.CacheListing:
        url = f"/v1/starts/{segment(start_id)}/cache"
        listing = self.call("GET", url, views.CacheListing)
        check_paths([*listing.files])
        for spans in _batches(listing.files):
            data = self.call("POST", url, views.CacheBytes, views.CacheReadBody(spans)).data
            for span in spans:
                (path := folder / span.path).parent.mkdir(parents=True, exist_ok=True)
                with path.open("ab") as file:
                    data = data[file.write(data[: span.length]) :]
        if self.call("GET", url, views.CacheListing).seal != listing.seal:
            raise WeightlineError(Code.CONFLICT, f"{start_id} is still writing to its cache; try again later")
        return listing


def _batches(sizes: Mapping[str, int]) -> Iterator[tuple[Span, ...]]:
    spans, room = list[Span](), MOST_READ_BYTES
    for path, size in sizes.items():
        for offset in range(0, size or 1, MOST_READ_BYTES):
            if (length := min(MOST_READ_BYTES, size - offset)) > room or len(spans) == MOST_SPANS:
                yield tuple(spans)
                spans, room = [], MOST_READ_BYTES
            spans.append(Span(path, offset, length))
            room -= length
    yield tuple(spans)
