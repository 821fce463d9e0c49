"""Two upgraded sites of three are a majority, and must save while the third, of 0.7.0, is down."""

from kit import CONTROL, bring_up, fleet_of, judge, release_070, time, until, use


def main():
    use(release_070())
    paris, ohio, tokyo = fleet_of("paris", "ohio", "tokyo")
    paris.save("m:0")
    for site in (paris, ohio, tokyo)[: 2 + CONTROL]:
        bring_up(site)
    assert paris.reaches_all() and ohio.reaches_all()
    ohio.save("m:1")
    time.sleep(6)
    tokyo.end("c0")
    assert until(lambda: "unreachable" in str(paris.items("sites")), 30)
    until(
        lambda: paris.api("GET", "versions/m:2")[0] == 404,
        10,
    )
    result = paris.publish("m:2", {"w.bin": 50_000})
    return (
        result.returncode,
        f"With two of three sites and the origin up, `publish` exits {result.returncode}: {result.stderr.strip()[-250:]}",
    )


judge(main)
