"""A deployment is given --gpus 4. Later commands give only --version, and it ends with 1 GPU."""

from kit import CONTROL, Lab, ask, run


def main():
    with Lab("--machines", 2, "--controllers", 1) as lab:
        lab.publish("m:v1")
        lab.publish("m:v2", "--gpus", 2 if CONTROL else 4)
        lab.publish("m:v3")
        lab.ok(
            "scale",
            "chat",
            "--version",
            "m:v1",
            "-n",
            1,
            "--gpus",
            4,
            "--runtime",
            "web",
            "--drain-seconds",
            0,
            "--wait",
        )
        lab.ok("scale", "chat", "--version", "m:v2", "--wait")
        last = lab.ok("scale", "chat", "--version", "m:v3", "--wait")
        gpus = lab.json("deployments", "chat")["gpus"]
        devices = ask(lab.json("endpoints", "chat")["items"][0]["endpoint"])[1]["gpus"]
        return gpus != 4, (
            f"--gpus 4 was set and never changed; the deployment has gpus={gpus}, its server has "
            f"CUDA_VISIBLE_DEVICES={devices}, and the command's notes were {last.stderr!r}"
        )


run(main)
