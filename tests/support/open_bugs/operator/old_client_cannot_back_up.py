"""Once the controllers are upgraded, `catalog backup` of 0.6.0 fails and leaves no file."""

import os
import shutil

from kit import CONTROL, NEW, Site, judge, old_release, until, use


def main():
    use(old := old_release())
    cluster = Site()
    cluster.save("m:1")
    cluster.back_up("before.backup")
    cluster.end("origin")
    shutil.copytree(origin := cluster.dir + "/origin", earlier := cluster.tmp + "/earlier")
    cluster.restart("origin")
    if not CONTROL:
        use(NEW)
        cluster.restart("c0")
        cluster.all_vote()
        assert until(lambda: cluster.cli("retain", "any", "--last", 1, "--dry-run").returncode == 0, 30)
        cluster.must("team", "search")
        cluster.must("token", "contractor", "--role", "admin")
        cluster.must("token", "contractor", "--revoke")
        use(old)
    result = cluster.show("catalog", "backup", path := cluster.tmp + "/nightly.backup")
    if result.returncode != 0 or not os.path.exists(path):
        return True, f"The backup by 0.6.0's client says: {(result.stdout + result.stderr).strip()}"
    # The origin is set back, so that a new cluster can learn of the team and the revocation only from the file.
    cluster.end("c0", 9)
    cluster.end("origin")
    shutil.rmtree(origin)
    os.rename(earlier, origin)
    use(NEW)
    fresh = cluster.successor()
    fresh.restore(path, "--take-over")
    assert until(lambda: fresh.read("teams"), 60)
    teams = [each["name"] for each in fresh.items("teams")]
    tokens = {each["name"]: each["state"] for each in fresh.items("tokens")}
    is_whole = CONTROL or (teams == ["search"] and tokens == {"contractor": "revoked"})
    return (
        not is_whole,
        f"The backup by 0.6.0's client was restored, with the teams {teams} and the tokens {tokens}.",
    )


judge(main)
