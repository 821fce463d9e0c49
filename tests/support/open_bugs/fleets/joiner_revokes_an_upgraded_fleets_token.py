"""A token from before the upgrade must go on working when a new cluster joins that once had one of its name."""

from kit import CONTROL, NEW, Site, bring_up, call, judge, named, release_070, until, use


def main():
    use(NEW if CONTROL else release_070())
    paris = Site("--site", "paris")
    token = named(paris, "autoscaler", "start")
    bring_up(paris)
    paris.restart("origin")
    ohio = Site("--site", "ohio", "--same-origin-as", paris.dir + "/c0")
    named(ohio, "autoscaler", "start")
    ohio.must("token", "autoscaler", "--revoke")
    assert call(paris, token, "GET", "status")[0] == 200
    assert ohio.join(paris).returncode == 0 and paris.reaches_all()
    until(lambda: call(paris, token, "GET", "status")[0] == 401, 12)
    status = call(paris, token, "GET", "status")[0]
    return (
        status == 401,
        f"After the join, the fleet's token, which nobody revoked, gets {status} at its own site.",
    )


judge(main)
