"""The calls about deployments."""

from collections.abc import Callable, Iterator, Mapping

from msgspec import UNSET, UnsetType

from weightline.client.calls.base import Params, segment
from weightline.client.calls.starts import StartCalls
from weightline.client.rolls import wait_until_settled
from weightline.records import views
from weightline.records.reasons import Code, WeightlineError
from weightline.records.starts import State
from weightline.records.views import Page, StartView


class DeploymentCalls(StartCalls):
    """Deployments."""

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
        canary: int | UnsetType | None = UNSET,
        machines: int | None = None,
        same: views.Same | None = None,
        priority: int = 0,
        preemptible: bool = False,
        reload: bool | UnsetType = UNSET,
        standby: int | UnsetType = UNSET,
    ) -> views.DeploymentView:
        """Sets the whole desired state of a deployment; with `if_match`, only if that is still its `etag`.

        The present release keeps its `canary` and `reload` unless they are given, if only as None and False.
        `standby` stays as it is unless it is given.
        """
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
            reload=reload,
            standby=standby,
            with_versions=dict(with_versions or {}) or None,
        )
        path = f"/v1/deployments/{segment(name)}"
        return self._told(self._change("PUT", path, views.DeploymentView, body, if_match=if_match))

    def update_deployment(
        self, name: str, *, if_match: str | None = None, create: bool = False, **changes: object
    ) -> views.DeploymentView:
        """Changes only the given arguments of `scale`. None gives the default, or removes a param.

        `restart=True` also replaces every replica, so that all run their runtime as it now stands.
        """
        path = f"/v1/deployments/{segment(name)}" + ("?create=true" if create else "")
        if "with_versions" in changes:
            changes["with"] = changes.pop("with_versions")
        return self._told(self._change("PATCH", path, views.DeploymentView, changes, if_match=if_match))

    def rollback(self, name: str, *, if_match: str | None = None) -> views.DeploymentView:
        """Rolls a deployment to the latest earlier release that served."""
        path = f"/v1/deployments/{segment(name)}/rollback"
        return self._change("POST", path, views.DeploymentView, if_match=if_match)

    def promote(self, name: str, *, if_match: str | None = None) -> views.DeploymentView:
        """Moves a deployment's other replicas to its canary's release."""
        path = f"/v1/deployments/{segment(name)}/promote"
        return self._change("POST", path, views.DeploymentView, if_match=if_match)

    def releases(self, name: str) -> list[views.ReleaseView]:
        """A deployment's recent releases, newest first."""
        return list(self._pages(f"/v1/deployments/{segment(name)}/releases", Page[views.ReleaseView], {}))

    def wait_for_deployment(
        self,
        deployment: views.DeploymentView | str,
        timeout_s: float | None = None,
        on_poll: Callable[[views.DeploymentView], None] = lambda _: None,
    ) -> views.DeploymentView:
        """Returns the deployment once it is `settled`, or raises TimeoutError.

        It fails if the release halts, keeps failing or is replaced by another. Given only a name, it waits
        for the release that the deployment has now. If the count changes meanwhile, it waits for no drain.
        """
        if isinstance(deployment, str):
            deployment = self.get_deployment(deployment)

        def failed_at(name: str) -> float | None:
            failed = self.starts(deployment=name, state=State.FAILED, newest_first=True, page_size=1)
            return next((start.ended_at for start in failed), None)

        return wait_until_settled(deployment, self.get_deployment, failed_at, timeout_s, on_poll)

    def deployments(self, *, whole: bool = False) -> Iterator[views.DeploymentView]:
        """Lists the deployments by name. With `whole`, it fails while a restore leaves the list in doubt."""
        for page in self._each_page("/v1/deployments", Page[views.DeploymentView], {}):
            if whole and page.incomplete:
                raise WeightlineError(Code.CONFLICT, f"{page.notice}", "release_unknown")
            yield from page.items

    def get_deployment(self, name: str) -> views.DeploymentView:
        """Reads a deployment's desired state, and how far it has come."""
        return self.call("GET", f"/v1/deployments/{segment(name)}", views.DeploymentView)

    def delete_deployment(self, name: str, *, if_match: str | None = None) -> list[StartView]:
        """Returns the replicas that it stops."""
        path = f"/v1/deployments/{segment(name)}"
        return self._change("DELETE", path, Page[StartView], if_match=if_match).items
