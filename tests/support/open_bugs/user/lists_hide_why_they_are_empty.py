"""Some lists are empty with no word of a mistyped filter, or of a site that did not answer."""

from kit import CONTROL, Lab, run


def main():
    with Lab("--sites", 2, "--machines", 1, "--controllers", 1) as lab:
        lab.publish("m:v1")
        lab.ok("scale", "chat", "--version", "m:v1", "-n", 1, "--site", "s1", "--wait")
        lab.fault("cut", "site:s1")
        commands = ["deployments --site all", "starts --deployment typo"]
        if not CONTROL:
            commands += ["releases chat --site all", "changes --deployment typo", "endpoints typo --follow"]
        silent = [
            each
            for each in commands
            if not lab.w(*each.split(), limit=20 if "--follow" in each else 60).stderr
        ]
        return bool(silent), f"of {len(commands)} empty lists, these said nothing on standard error: {silent}"


run(main)
