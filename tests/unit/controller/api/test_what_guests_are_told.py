"""A guest that answers a team's call is told only of the teams that the call concerns."""

from unittest.mock import AsyncMock, Mock

from msgspec import msgpack

from weightline.controller.api.across import forwarding
from weightline.records.sites import Site
from weightline.records.teams import Principal, Team
from weightline.sites.forwarded_calls import Piece


async def test_it_does_not_learn_the_names_of_other_teams(monkeypatch):
    api = Mock(catch_up=AsyncMock(), remotes=AsyncMock())
    api.core.sites.me = Site("a", own=True)
    api.state.sites = {"g": Site("g", guest=True)}
    api.state.teams = {name: Team(name) for name in ("ml", "skunkworks")}
    api.principals.require.return_value = Principal("read", "reader", "ml")
    request = Mock(method="GET", headers={}, raw_path="/v1/deployments")
    request.rel_url.without_query_params.return_value.raw_path_qs = request.raw_path
    monkeypatch.setattr(forwarding, "unpacked", AsyncMock(return_value=b""))
    monkeypatch.setattr(forwarding.Forwarder, "_pull", pull := AsyncMock(return_value=Piece(is_ready=True)))
    forwarder = forwarding.Forwarder(api, Mock())
    await anext(forwarder.pieces("g", await forwarder.call_of(Mock(takes=()), request)))
    assert b"skunkworks" not in msgpack.encode(pull.call_args.args[-1])
