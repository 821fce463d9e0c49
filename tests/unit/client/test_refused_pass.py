"""A token is not called invalid by an origin that is too old for passes."""

import json

import pytest

from weightline.client import Client
from weightline.publish.publisher import Publisher
from weightline.records.reasons import Code, WeightlineError
from weightline.records.teams import TOKEN_PREFIX, OriginPass


@pytest.mark.parametrize(("given", "advice"), [("a pass", "upgrade the origin"), (None, "is not valid")])
def test_the_origin_is_blamed_only_if_the_controllers_gave_a_pass(monkeypatch, tmp_path, given, advice):
    def refuse(*_, **__):
        raise WeightlineError(Code.ORIGIN_UNAVAILABLE, "cannot use it: the token is not valid at the origin")

    monkeypatch.setattr(Publisher, "publish", refuse)
    monkeypatch.setattr(Client, "call", lambda *_: OriginPass(given))
    token = TOKEN_PREFIX + "secret"
    cluster = {"api": ["https://127.0.0.1:1"], "token": token, "origin": "https://127.0.0.1:2"}
    (tmp_path / "cluster.json").write_text(json.dumps(cluster))
    with Client.from_file(tmp_path) as client, pytest.raises(WeightlineError, match=advice):
        client.publish("m:1", "folder")
