"""Calls about deployments."""

from weightline.controller.api.context import Api
from weightline.controller.api.paging import PageQuery
from weightline.controller.api.routes import Lane, Routes
from weightline.controller.api.specs import spec_of
from weightline.records.commands import DeleteDeployment, SetDeployment
from weightline.records.deployments import Deployment, RollLimits
from weightline.records.names import check_name, shown
from weightline.records.reasons import Code, WeightlineError
from weightline.records.views import DeploymentBody, DeploymentView, Page, StartView

routes = Routes()


@routes("GET /v1/deployments", "read", Lane.LIST)
async def list_deployments(api: Api, query: PageQuery) -> Page[DeploymentView]:
    """List deployments by name."""
    after = query.after
    await api.catch_up()
    records = map(api.state.deployments.get, api.names.after(Deployment, after))
    rendered = (api.render.deployment(record) for record in records if record)
    return await api.pacer.page(rendered, query.limit, lambda deployment: deployment.name)


@routes("GET /v1/deployments/{name}", "read", Lane.READ)
async def get_deployment(api: Api, name: str) -> DeploymentView:
    """Read a deployment's desired state, and its replicas' counts by state."""
    await api.catch_up()
    return _rendered(api, name)


@routes("PUT /v1/deployments/{name}", "start", Lane.WRITE)
async def set_deployment(api: Api, name: str, body: DeploymentBody, key: str | None) -> DeploymentView:
    """Keep a number of replicas running. Changing anything but the number begins a roll."""
    check_name("deployment", name)
    if body.max_surge == 0 and body.max_unavailable == 0:
        raise WeightlineError(
            Code.BAD_REQUEST, "with `max_surge` and `max_unavailable` both 0 no roll could begin; raise one"
        )
    limits = RollLimits(body.max_surge, body.max_unavailable, body.drain_s)
    await api.core.submit(SetDeployment(name, spec_of(body), body.replicas, limits), body.key or key)
    return _rendered(api, name)


@routes("DELETE /v1/deployments/{name}", "start", Lane.WRITE)
async def delete_deployment(api: Api, name: str, key: str | None) -> Page[StartView]:
    """Remove a deployment, and return the replicas that this stops."""
    outcome = await api.core.submit(DeleteDeployment(name), key)
    return Page(await api.pacer.collect(map(api.render.start, outcome.starts)))


def _rendered(api: Api, name: str) -> DeploymentView:
    if deployment := api.state.deployments.get(name):
        return api.render.deployment(deployment)
    raise WeightlineError(Code.UNKNOWN_DEPLOYMENT, f"there is no deployment called {shown(name)}")
