"""A start that an operator makes of a team's version is kept from the machine's caches too."""

import tomli_w

from tests.support.agent.confined import shell, write
from tests.support.clusters.local import publish, run_replicas, weightline_json


def test_a_versions_prefix_keeps_its_server_from_the_caches_only_if_it_is_a_team(up, tmp_path):
    kernel = write(tmp_path / "user/.triton/kernel", "")
    # A runtime that spelt out a folder would be shown all of it.
    script = "cd; mkdir -p .tri$1ton; echo $0 >> .tri$1ton/kernel"
    (file := tmp_path / "runtimes.toml").write_text(
        tomli_w.dumps(
            {"runtimes": {"r": shell(script, "{version}", env={"HOME": "{home}"}, params={"home": ""})}}
        )
    )
    cluster = up(machines=1, controllers=1, runtimes=str(file))
    weightline_json("team", "red", cluster=cluster)
    for version in ("red/m:1", "vendor/m:1"):
        publish(cluster, version)
        run_replicas(cluster, version, runtime="r", params={"home": f"{tmp_path}/user"})
    assert kernel.read_text() == "vendor/m:1\n"
