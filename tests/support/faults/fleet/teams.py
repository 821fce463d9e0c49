"""Teams and their tokens: making them, revoking some, and asking for what is another team's."""

import asyncio
from random import Random

from tests.support.faults.fleet.callers import Callers
from tests.support.faults.fleet.plan import QUOTAS
from tests.support.faults.scenario import until

LISTS = [
    "starts?state=live",
    "versions",
    "copies",
    "deployments",
    "endpoints",
    "retention",
    "teams",
    "status",
]
LISTS += ["changes?newest_first=true&limit=30", "machines", "sites", "cluster"]
DEPLOYMENT_OF = {"search": "search%2Fchat", "ads": "ads%2Fbatch"}


async def found(callers: Callers) -> None:
    """A cluster that is being upgraded refuses, so it keeps asking."""
    first, *_ = trusted = callers.fleet.trusted

    async def made() -> bool:
        for team, gpus in QUOTAS.items():
            call = await callers.at(first).insist(
                "PUT", f"/v1/teams/{team}", {"gpus": gpus}, callers.new_key()
            )
            if call["status"] != 200:
                return False
        return True

    async def known() -> bool:
        calls = [
            await callers.at(site, team).insist("GET", "/v1/teams") for site in trusted for team in QUOTAS
        ]
        return all(call["status"] == 200 for call in calls)

    await until(made)
    for team in QUOTAS:
        await callers.make_token(first, f"{team}-trainer", "publish", team)
        await callers.make_token(first, team, "start", team)
    await until(known)
    callers.recorder.note("founded")
    callers.teams = list(DEPLOYMENT_OF)


async def rotate_tokens(callers: Callers, rng: Random) -> None:
    async def use(name: str) -> None:
        others = (
            callers.at(rng.choice(list(callers.fleet.sites)), name, via) for via in callers.fleet.trusted
        )
        await asyncio.gather(*(each.call(each.anyone(), "GET", "/v1/machines") for each in others))

    revoked: list[str] = []
    while callers.running:
        name = f"brief-{callers.new_key()}"
        await callers.make_token(site := rng.choice(callers.fleet.trusted), name, "read", "search")
        await use(name)
        revoker = callers.at(rng.choice([site, *callers.fleet.trusted]))
        await revoker.insist("DELETE", f"/v1/tokens/{name}", key=callers.new_key())
        revoked.append(name)
        for _ in range(8):
            await use(name)
            await asyncio.sleep(1)
            name = rng.choice(revoked)


async def look_around(callers: Callers, rng: Random) -> None:
    """Each team reads all that it can, and now and then names what is the other's."""
    while callers.running:
        await asyncio.sleep(0.2)
        (team, other), sites = rng.sample(callers.teams, 2), list(callers.fleet.sites)
        site, via = rng.choice(sites), rng.choice(callers.fleet.trusted)
        path, body, method = f"/v1/{rng.choice(LISTS)}", None, "GET"
        if rng.random() < 0.3:
            admin, deployment = callers.at(site), DEPLOYMENT_OF[other]
            listed = await admin.call(admin.anyone(), "GET", f"/v1/deployments/{deployment}/endpoints")
            ids = [start["id"] for start in listed["reply"]["items"]] if listed["status"] == 200 else []
            method, path, body = rng.choice(
                [
                    ("GET", f"/v1/versions/{other}%2Fm0:v1", None),
                    ("GET", f"/v1/deployments/{deployment}/attachments", None),
                    ("POST", f"/v1/deployments/{deployment}/rollback", None),
                    ("POST", "/v1/estimates", {"version": f"{other}/m0:v1", "replicas": 1}),
                    *(("GET", f"/v1/starts/{id}/logs", None) for id in ids[:1]),
                    *(("DELETE", f"/v1/starts/{id}", None) for id in ids[:2]),
                ]
            )
            callers.tokens.setdefault(f"{team}-astray", callers.tokens[team])
            team = f"{team}-astray"
        elif sites[1:] and path.startswith(("/v1/starts", "/v1/copies", "/v1/depl", "/v1/endp", "/v1/chan")):
            site = rng.choice([site, "all"])
        caller = callers.at(site, team, via)
        caller.spawn(caller.call(caller.anyone(), method, path, body))
