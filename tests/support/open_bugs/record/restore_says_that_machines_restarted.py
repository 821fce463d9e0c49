"""A start that was stopped since the backup comes back as `failed` with `machine_restarted`, although no machine restarted."""

import kit


def script():
    lab = kit.Lab("--machines", 1, "--controllers", 1)
    lab.publish("chat:v1")
    lab.reaches(id := lab.start("chat:v1"), "running")
    lab.cli("catalog", "backup", backup := lab.root + "/backup")
    lab.cli("stop", id, "--wait")
    if not kit.CONTROL:
        lab.restore(backup)
    end = lab.reaches(id, *kit.ENDED)
    reason = end["reason"] or {}
    return reason.get("code") in ("machine_restarted", "server_exited") and not reason.get(
        "cause"
    ), f"the start is {end['state']}: {end['reason']}"


kit.main(script)
