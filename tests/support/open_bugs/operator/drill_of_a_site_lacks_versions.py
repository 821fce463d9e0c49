"""A drill with a site's backup neither lists nor starts the versions that other sites have saved."""

import shutil
from pathlib import Path

from kit import CONTROL, Site, judge, until


def main():
    paris = Site("--site", "paris")
    ohio = Site("--site", "ohio", "--same-origin-as", paris.dir + "/c0")
    assert ohio.join(paris).returncode == 0 and paris.reaches_all()
    paris.save("chat:v1")
    (paris if CONTROL else ohio).save("chat:v2")

    def listed(site):
        return [each["version"] for each in site.items("versions")]

    assert until(lambda: listed(paris) == ["chat:v1", "chat:v2"], 20)
    backup, standby = paris.back_up(), Site("--origin", paris.host + ":21000")
    shutil.copy(paris.dir + "/ca.pem", standby.dir + "/c0/origin-ca.pem")
    (config := Path(standby.dir, "c0/config.toml")).write_text(
        config.read_text().replace("credentials/ca.pem", "origin-ca.pem")
    )
    for right in ("read", "write"):
        shutil.copy(paris.dir + "/c0/origin-read.token", f"{standby.dir}/c0/origin-{right}.token")
    standby.restart("c0")
    standby.all_vote()
    standby.restore(backup, "--drill")
    standby.machines("spare")
    is_whole = until(lambda: listed(standby) == listed(paris), 20)
    start = standby.show("start", "chat:v2")
    return (
        not is_whole or start.returncode != 0,
        f"Production lists {listed(paris)}, and the drill {listed(standby)}. A start of chat:v2 says: {start.stderr.strip() or 'running'}",
    )


judge(main)
