"""A guest is restored from a backup and a copy of its folder that are older than the trusted site's new authorities."""

import shutil
import time
from kit import CONTROL, Site, judge, until


def main():
    paris, guest = Site("--site", "paris"), Site("--guest")
    assert guest.join(paris, "rented", "--guest").returncode == 0 and paris.reaches_all()

    def back_up():
        time.sleep(1)
        guest.copy_folder()
        return guest.back_up()

    backup = None if CONTROL else back_up()
    for step in ("trust", "sign", "drop"):
        assert until(lambda: paris.cli("authorities", step, "--dir", paris.dir).returncode == 0, 30)
        for node in ("c0", "origin"):
            paris.end(node)
            shutil.copytree(f"{paris.dir}/update/{node}", f"{paris.dir}/{node}", dirs_exist_ok=True)
            paris.restart(node)
        paris.all_vote()
        assert paris.reaches_all()
        time.sleep(2)
    backup = backup or back_up()
    guest.lose_folder()
    guest.restore(backup)
    back = until(lambda: [each["state"] for each in guest.items("sites")] == ["reachable"] * 2, 30)
    return (
        not back,
        f"30 s after its restore, the guest has {[(each['name'], each['state']) for each in guest.items('sites')]}",
    )


judge(main)
