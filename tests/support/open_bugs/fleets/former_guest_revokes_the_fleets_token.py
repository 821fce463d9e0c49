"""What a guest revoked among its own tokens must not end the fleet's tokens once it joins as a trusted site."""

from kit import CONTROL, Site, call, judge, named, time, until


def main():
    paris = Site("--site", "paris")
    ohio = Site("--site", "ohio", "--same-origin-as", paris.dir + "/c0")
    assert ohio.join(paris, "ohio", "--guest").returncode == 0 and paris.reaches_all()
    named(ohio, name := "trial" if CONTROL else "autoscaler", "start")
    ohio.must("token", name, "--revoke")
    time.sleep(1)
    token = named(paris, "autoscaler", "start")  # After that revocation, by any clock.
    paris.must("site", "remove", "ohio")
    assert until(lambda: "removed" in ohio.must("sites"), 30)
    assert call(paris, token, "GET", "status")[0] == 200
    assert ohio.join(paris).returncode == 0 and paris.reaches_all()
    until(lambda: call(paris, token, "GET", "status")[0] == 401, 12)
    status = call(paris, token, "GET", "status")[0]
    return (
        status == 401,
        f"After the former guest has joined, the fleet's token, which nobody revoked, gets {status} at its own site.",
    )


judge(main)
