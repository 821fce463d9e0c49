"""A start that an operator makes of a team's version gets that team's cache."""

import tomli_w

from tests.support.agent.confined import shell
from tests.support.clusters.local import publish, run_replicas, weightline_json


def test_a_versions_prefix_gives_its_server_a_teams_cache_only_if_it_is_a_team(up, tmp_path):
    runtimes = {"runtimes": {"r": shell("true", "{cache_dir}")}}
    (file := tmp_path / "runtimes.toml").write_text(tomli_w.dumps(runtimes))
    cluster = up(machines=1, controllers=1, runtimes=str(file))

    def cache_of_a_start() -> str:
        return run_replicas(cluster, "red/m:1", runtime="r")[0].cache_dir

    publish(cluster, "red/m:1")
    of_no_team = cache_of_a_start()
    assert cache_of_a_start() == of_no_team
    weightline_json("team", "red", cluster=cluster)
    assert cache_of_a_start() != of_no_team
