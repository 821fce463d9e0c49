"""A version has rotted at the origin. A machine's base and delta are its only sound bytes, and the machine is forgotten."""

import kit


def script():
    lab = kit.Lab("--machines", 2, "--memory", "50MB", "--disk", "200MB")
    lab.must("POST", "fleet/cordon", {"machines": ["m1"]})
    file, delta = lab.publish_family(not kit.CONTROL)
    for name in ("policy:2", "policy:3", "policy:4"):
        lab.use(name)
    for path in lab.files_with(file, "origin") + lab.files_with(delta, "origin"):
        kit.rot(path)
    places = lab.places(file), lab.places(delta)
    done = lab.cli("forget", "m0", must=False)
    if done.returncode:
        assert "last copy" in done.stdout, done.stdout
        return False, "forget was refused: " + done.stdout.strip().splitlines()[-1]
    lab.fault("kill", "m0")
    lab.must("POST", "fleet/uncordon", {"machines": ["m1"]})
    start = lab.attempt("policy:2", 30)
    return (
        start["state"] != "running",
        f"the sound file and delta were on {places}; forget m0 succeeded; a start is now {kit.why(start)}",
    )


kit.main(script)
