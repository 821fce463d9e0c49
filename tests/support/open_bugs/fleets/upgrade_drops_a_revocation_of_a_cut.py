"""A revocation by a site of 0.7.0 must end a token that was rotated before it, also if that site is then upgraded."""

from kit import CONTROL, bring_up, call, fleet_of, judge, named, release_070, until, use


def main():
    use(old := release_070())
    paris, ohio = fleet_of("paris", "ohio")
    named(paris, "contractor")
    bring_up(ohio)
    paris.end("c0")
    ohio.must("token", "contractor", "--revoke")
    token = named(ohio, "contractor")
    ohio.end("c0")
    bring_up(paris, old)
    assert paris.api("DELETE", "tokens/contractor")[0] == 200
    if not CONTROL:
        bring_up(paris)
    bring_up(ohio)
    assert until(lambda: len(paris.items("tokens")) == 2, 30)
    until(lambda: call(paris, token, "GET", "tokens")[0] == 401, 8)
    status = call(paris, token, "GET", "tokens")[0]
    return (
        status == 200,
        f"A token that was made before its name was revoked gets {status} at the site that revoked it.",
    )


judge(main)
