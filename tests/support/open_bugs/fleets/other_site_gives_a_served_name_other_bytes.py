"""After the sites and the origin are restored, no site may save other bytes under a name that is being served."""

from kit import CONTROL, ask, bring_up, fleet_of, judge, shutil, time, until


def main():
    paris, ohio = fleet_of("paris", "ohio")
    paris.machines("m0")
    time.sleep(2)
    backup = paris.back_up()
    ohio.end("c0")
    paris.end("origin")
    shutil.copytree(origin := paris.dir + "/origin", copy := paris.tmp + "/origin.copy")
    paris.restart("origin")
    assert until(lambda: paris.api("GET", "versions/m:1")[0] == 404, 30)
    assert paris.publish("m:1", {"name": b"first"}).returncode == 0
    paris.must("start", "m:1", "--runtime", "web")
    (first,) = paris.live().values()
    paris.end("origin")
    shutil.rmtree(origin)
    shutil.copytree(copy, origin)
    paris.restart("origin")
    paris.restore(backup)
    bring_up(ohio)
    assert paris.reaches_all() and until(lambda: ohio.api("GET", "versions/m:1")[0] != 503, 30)
    result = (paris if CONTROL else ohio).publish("m:1", {"name": b"other"})
    if result.returncode:
        return False, f"Other bytes are refused: {result.stderr.strip()[-200:]}"
    ohio.machines("m1")
    ohio.must("start", "m:1", "--runtime", "web")
    answers = [ask(each["endpoint"]).get("version") for each in (first, *ohio.live().values())]
    return True, f"ohio saved other bytes as m:1. Its servers in paris and ohio answer {answers}."


judge(main)
