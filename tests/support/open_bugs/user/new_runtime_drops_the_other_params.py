"""`scale --runtime NEW --param a=5` also removes the param b, which was not mentioned."""

from kit import CONTROL, Lab, ask, run


def main():
    with Lab("--machines", 2, "--controllers", 1) as lab:
        lab.publish("m:v1")
        lab.ok(
            "scale",
            "chat",
            "--version",
            "m:v1",
            "-n",
            1,
            "--runtime",
            "web",
            "--param",
            "a=1",
            "--param",
            "b=2",
            "--drain-seconds",
            0,
            "--wait",
        )
        if CONTROL:
            lab.ok("scale", "chat", "--runtime", "web2", "--wait")
        last = lab.ok("scale", "chat", "--runtime", "web2", "--param", "a=5", "--wait")
        params = ask(lab.json("endpoints", "chat")["items"][0]["endpoint"])[1]["params"]
        return (
            params != ["a=5", "b=2"],
            f"b=2 was never changed; the server runs with {params}, and the command's notes were {last.stderr!r}",
        )


run(main)
