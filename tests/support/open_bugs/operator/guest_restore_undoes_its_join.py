"""A guest whose folder and backup are from before its join is no site after a restore, and never finishes recovering."""

from kit import CONTROL, Site, judge, until


def main():
    paris, guest = Site("--site", "paris"), Site("--guest")
    paris.machines("g0", options=("--gateway", paris.host + ":21900"))
    guest.machines("m0")
    guest.copy_folder()
    backup = guest.back_up()
    assert guest.join(paris, "rented", "--guest").returncode == 0 and paris.reaches_all()
    paris.save("chat:v1", "--allow-guest", "rented")
    guest.must("start", "chat:v1")
    if not CONTROL:
        guest.lose_folder()
    guest.restore(backup)
    is_site = bool(until(lambda: len(guest.items("sites")) == 2, 40))
    start = guest.show("start", "chat:v1")
    return (
        not is_site or start.returncode != 0,
        f"After the restore the guest is {'still a' if is_site else 'no'} site. A start of the version that it holds says: {start.stderr.strip() or 'running'}",
    )


judge(main)
