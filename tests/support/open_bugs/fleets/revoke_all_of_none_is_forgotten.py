"""`tokens --revoke-all` must end a token that another site made unheard, even if this site has no token."""

from kit import CONTROL, bring_up, call, fleet_of, judge, named, until


def main():
    paris, ohio = fleet_of("paris", "ohio")
    if CONTROL:
        named(paris, "unrelated", "read")
    paris.end("c0")
    token = named(ohio, "spare")
    ohio.end("c0")
    bring_up(paris)
    paris.show("tokens", "--revoke-all")
    bring_up(ohio)
    assert until(lambda: "spare" in str(paris.items("tokens")), 30)
    until(lambda: call(paris, token, "GET", "tokens")[0] == 401, 8)
    status = call(paris, token, "GET", "tokens")[0]
    return status == 200, f"An admin token from before `--revoke-all` gets {status} at the site that ran it."


judge(main)
