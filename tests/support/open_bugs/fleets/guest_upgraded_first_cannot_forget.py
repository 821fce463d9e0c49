"""A guest that is upgraded before the trusted site must still be able to forget a machine."""

from kit import CONTROL, Site, bring_up, judge, release_070, use


def main():
    use(release_070())
    paris = Site("--site", "paris")
    guest = Site("--site", "partner", "--guest")
    assert guest.join(paris, "partner", "--guest").returncode == 0 and paris.reaches_all()
    guest.machines("m0")
    guest.end("m0")
    if CONTROL:
        bring_up(paris)
    bring_up(guest)
    assert guest.reaches_all()
    guest.show("declare-dead", "m0")
    tries = [guest.show("forget", "m0", timeout=100)]
    return (
        tries[0].returncode,
        f"With all nodes up, `forget` in the guest exits {tries[0].returncode}: {tries[0].stderr.strip()[-300:]}",
    )


judge(main)
