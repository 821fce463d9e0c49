"""A token whose revocation a guest acknowledged must stay revoked after a restore, also while the trusted site is down."""

import threading

from kit import CONTROL, Site, bring_up, call, judge, named, sys, time, until


def main():
    paris = Site("--site", "paris")
    guest = Site("--site", "partner", "--guest")
    assert guest.join(paris, "partner", "--guest").returncode == 0 and paris.reaches_all()
    token = named(guest, "contractor")
    backup = guest.back_up()
    guest.copy_folder()
    guest.must("token", "contractor", "--revoke")
    if "--trusted-site-up" not in sys.argv:
        paris.end("c0")
    if not CONTROL:
        guest.lose_folder()
    (restoring := threading.Thread(target=guest.restore, args=[backup])).start()
    spare, end = None, None
    while not spare and (end is None or time.time() < end):
        spare = call(guest, token, "POST", "tokens", {"name": "next", "role": "admin"})[1].get("token")
        end = end or (None if restoring.is_alive() else time.time() + 5)
        time.sleep(0.05)
    restoring.join()
    bring_up(paris)
    assert until(lambda: call(guest, token, "GET", "tokens")[0] == 401, 40)
    if not spare:
        return False, "The revoked token was refused throughout."
    return (
        True,
        f"After the restore the revoked token made an admin token, which gets {call(guest, spare, 'GET', 'tokens')[0]} once the revocation is back.",
    )


judge(main)
