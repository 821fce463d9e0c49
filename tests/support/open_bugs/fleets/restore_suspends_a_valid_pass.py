"""One site's restore must not break the upload of a token that is valid all along, through another site."""

import signal

from kit import (
    CONTROL,
    NEW,
    Path,
    atexit,
    call,
    fleet_of,
    folder,
    json,
    judge,
    named,
    os,
    say,
    subprocess,
    time,
    until,
)


def main():
    paris, ohio = fleet_of("paris", "ohio")
    backup = ohio.back_up()
    token = named(paris, "ci", "publish")
    if CONTROL:
        backup = ohio.back_up("later.backup")

    def publish(site, version, files):
        source = Path(folder())
        for n in range(files):
            (source / f"w{n}.dat").write_bytes(os.urandom(100_000))
        (file := Path(site.dir, "ci.json")).write_text(json.dumps(site.c | {"token": token}))
        file.chmod(0o600)
        process = subprocess.Popen(
            [NEW, "publish", version, source, "--warm", "0"],
            env=os.environ | {"WEIGHTLINE_CLUSTER": str(file)},
            stderr=subprocess.PIPE,
            text=True,
        )
        atexit.register(process.kill)
        return process

    assert publish(ohio, "m:1", 1).wait() == 0

    def count():
        return sum(len(names) for _, _, names in os.walk(paris.dir + "/origin"))

    before, upload = count(), publish(paris, "m:2", 600)
    while count() < before + 20 and upload.poll() is None:
        time.sleep(0.005)
    upload.send_signal(signal.SIGSTOP)  # It stands for an upload that takes some time.
    assert upload.poll() is None
    paris.running["c0"].send_signal(signal.SIGSTOP)  # Otherwise it is a race with the sites' next comparison.
    ohio.restore(backup)
    time.sleep(3)
    paris.running["c0"].send_signal(signal.SIGCONT)
    assert until(lambda: call(ohio, token, "GET", "versions/m:1")[0] == 200, 30)
    time.sleep(3)
    say([each.name for each in Path(paris.dir, "origin").rglob("*suspended*")])
    upload.send_signal(signal.SIGCONT)
    error = upload.communicate(timeout=120)[1]
    return (
        upload.returncode,
        f"Both sites accept the token. Its publish through the site that was not restored exits {upload.returncode}: {error.strip()[-250:]}",
    )


judge(main)
