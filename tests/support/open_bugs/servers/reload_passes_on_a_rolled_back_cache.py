"""A reload is rolled back, the next release is reloaded, and a replica is added. The control restarts servers instead."""

from pathlib import Path

from kit import CONTROL, SERVE, Servers, judge, must

WRITE = """"sh", "-c", 'touch "$0/$WEIGHTLINE_VERSION"; exec "$@"', "{cache_dir}\""""
RUNTIMES = f"""
[runtimes.live]
command = [{WRITE}, {SERVE}, "{{model_dir}}"]
on_load.command = [{WRITE}, "@PYTHON@", "@OUT@/post.py", "{{host}}", "{{port}}", "/load", "{{dir}}"]
ready = {{ http = "/" }}
inherit_cache = true
"""


def main():
    lab, reload = Servers(RUNTIMES), ["--reload"] * (not CONTROL)
    lab.save("model:v1", "model:bad", "model:v3")
    lab.deploy("model:v1", "live", "--drain-seconds", 0, "--max-unavailable", 1)
    lab.deploy("model:bad", "live", *reload)
    must(lab.cli("rollback", "chat", "--wait"))
    (old,) = lab.deploy("model:v3", "live", *reload)
    (new,) = [each for each in lab.deploy("model:v3", replicas=2) if each["id"] != old["id"]]
    writers = sorted(path.name for path in Path(new["cache_dir"]).iterdir())
    return (
        "model:bad" in writers,
        f"The cache of a new server of model:v3 has the entries of {', '.join(writers)}.",
    )


judge(main)
