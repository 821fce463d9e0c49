"""A pass lasts only while the cluster that gave it knows its token."""

import json
import ssl
from collections.abc import Iterator
from contextlib import closing
from http.client import HTTPSConnection
from itertools import chain
from urllib.parse import urlsplit

import pytest
from msgspec.structs import astuple

from tests.support.clusters.local import PATIENCE_S, eventually
from tests.support.clusters.real import RealCluster, real_cluster
from tests.support.clusters.restoring import back_up, publish, restore_over
from tests.support.clusters.sites import further_cluster
from weightline.client import Client, ClusterFile
from weightline.common.config import Tokens, load
from weightline.origin.bucket import STAND_IN_BUCKET
from weightline.records.teams import OriginPass


@pytest.fixture(scope="module")
def paris() -> Iterator[RealCluster]:
    with real_cluster(1) as cluster:
        yield cluster


def pass_of(real: RealCluster, token: str) -> str:
    described = json.loads((real.setup / "cluster.json").read_text())
    (file := real.setup / "publisher.json").write_text(json.dumps(described | {"token": token}))
    with Client.from_file(file) as client:
        return client.call("GET", "/v1/origin-pass", OriginPass).token


def status_at_origin(real: RealCluster, token: str) -> int:
    file = ClusterFile.load(real.setup / "cluster.json")
    context = ssl.create_default_context(cafile=file.ca_file)
    with closing(HTTPSConnection(urlsplit(file.origin).netloc, context=context, timeout=PATIENCE_S)) as link:
        link.request("GET", f"/{STAND_IN_BUCKET}", headers={"Authorization": f"Bearer {token}"})
        return link.getresponse().status


def test_a_pass_ends_while_its_token_is_lost_and_no_other_does(paris):
    with paris.client() as admin:
        early = admin.make_token("early", "publish").token
        older = back_up(paris, "older")
        late = admin.make_token("late", "publish").token
        newer = back_up(paris, "newer")
    kept, lost = pass_of(paris, early), pass_of(paris, late)
    assert status_at_origin(paris, lost) == 200
    restore_over(paris, older)
    eventually(lambda: status_at_origin(paris, lost) == 401)
    assert status_at_origin(paris, kept) == 200
    restore_over(paris, newer)
    assert status_at_origin(paris, pass_of(paris, late)) == 200


def test_a_site_shares_no_clients_token_with_the_one_whose_origin_it_uses(paris):
    with further_cluster("--same-origin-as", paris.root / "c0") as ohio:
        theirs, own = (load(each.root / "c0/tokens.toml", Tokens) for each in (paris, ohio))
        assert set(chain(*astuple(own))).isdisjoint(chain(*astuple(theirs)))
        publish(ohio, "m:1")
        given, file = pass_of(ohio, own.admin[0]), ohio.root / "c0/tokens.toml"
        assert status_at_origin(ohio, given) == 200
        file.write_text(file.read_text().replace(own.admin[0], "the-next-admin-token"))
        eventually(lambda: status_at_origin(ohio, given) == 401)
