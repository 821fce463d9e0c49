"""Which starts begin with the cache that their deployment has been given."""

from msgspec.structs import replace

from weightline.policy.markers import is_unmarked
from weightline.policy.state import CatalogState
from weightline.records.commands import ShareCache
from weightline.records.deployments import Deployment
from weightline.records.reasons import Code, WeightlineError
from weightline.records.shared_caches import SharedCache
from weightline.records.starts import CACHE, Start, State
from weightline.records.teams import owner_of


def with_cache(state: CatalogState, command: ShareCache) -> Deployment:
    if (known := state.deployments.get(command.name)) is None:
        raise WeightlineError(Code.UNKNOWN_DEPLOYMENT, f"there is no deployment called {command.name}")
    if problem := _objection(state, known.name, command.cache):
        raise WeightlineError(
            Code.CONFLICT, f"{known.name} cannot be given {command.cache.version}: {problem}"
        )
    return replace(known, shared_cache=command.cache)


def cache_for(state: CatalogState, start: Start) -> SharedCache | None:
    deployment = state.deployment_of(start) if start.state in (State.QUEUED, State.PLACED) else None
    if not (deployment and (cache := deployment.shared_cache)) or CACHE in start.spec.with_versions:
        return None
    fits = (cache.made_for, cache.runtime) == (start.spec.version, start.spec.runtime)
    return cache if fits and not _objection(state, deployment.name, cache) else None


def _objection(state: CatalogState, deployment: str, cache: SharedCache) -> str | None:
    saved = state.versions.get(cache.version)
    is_given_up = cache.version in state.consents_by_version or is_unmarked(state, cache.version)
    if saved is None or saved.retired or saved.barred or is_given_up:
        return "it is retired or about to be, or this site may not hold it"
    if owner_of(cache.version, state.teams) != owner_of(deployment, state.teams):
        return "a cache is code that servers run, so it must be of the deployment's own team"
    return None
