"""If the site that runs them is restored, and later the site that was asked, a retry runs `--anywhere` replicas twice."""

import time

from kit import CONTROL, Site, judge, until


def main():
    paris = Site("--site", "paris")
    ohio = Site("--site", "ohio", "--same-origin-as", paris.dir + "/c0")
    ohio.machines("m0")
    assert ohio.join(paris).returncode == 0 and paris.reaches_all()
    paris.save("chat:v1")
    backups = {site: site.back_up() for site in [ohio] * (not CONTROL) + [paris]}
    request = "start", "chat:v1", "-n", 2, "--runtime", "web", "--anywhere", "--key", "burst-1"
    paris.must(*request)
    ids = {*paris.live()}
    for site, backup in backups.items():
        assert ids == {*paris.live()} == {*ohio.live()}
        site.restore(backup)
        assert paris.reaches_all()
        time.sleep(15)
    known = ids & {*paris.live()}
    until(lambda: paris.show(*request).returncode == 0, 20)
    servers = len(ohio.pids())
    return (
        servers > 2,
        f"After its restore paris knows {len(known)} of the 2 starts. A retry under the same key leaves {servers} servers in ohio.",
    )


judge(main)
