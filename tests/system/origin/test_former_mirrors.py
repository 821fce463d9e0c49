"""A `weightline origin` that is no mirror any more serves no machine and no publisher."""

import asyncio

import pytest

from tests.support.clusters.local import eventually, publish
from tests.support.clusters.teams import client_with
from tests.support.origin.stand_in import may_read
from weightline.records.teams import OriginPass


@pytest.mark.parametrize("is_down", [False, True])
def test_a_removed_mirror_is_closed_until_it_is_added_again(up, is_down):
    lab = up(machines=1, controllers=1, mirror=True)
    client = lab.client()
    publish(lab, "m:1", warm=0)
    (mirror,) = client.mirrors()
    with client_with(lab, client.make_token("ci", "publish").token) as publisher:
        tokens = [publisher.call("GET", "/v1/origin-pass", OriginPass).token]
    tokens.append(next(lab.layout.root.glob("**/m0/origin-read.token")).read_text().strip())

    def readers() -> list[bool]:
        return [asyncio.run(may_read(mirror.url, each)) for each in tokens]

    assert all(readers())
    if is_down:
        lab.fault("kill", "mirror")
    client.remove_mirror(mirror.name)
    if is_down:
        lab.fault("restart", "c0")
        lab.fault("restart", "mirror")
    eventually(lambda: (lab.layout.disk("mirror") / "objects" / "v1,closed").exists() and not any(readers()))
    client.add_mirror(mirror.url, name="again")
    eventually(lambda: all(readers()))
