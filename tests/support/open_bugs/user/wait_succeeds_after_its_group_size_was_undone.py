"""`scale --machines 2 --wait` exits 0 although somebody rolled that release back before any of it served."""

from kit import CONTROL, Lab, finish, run, said, until


def main():
    with Lab("--machines", 3, "--controllers", 1) as lab:
        lab.publish("m:slow")  # Its servers take 8 s to start.
        lab.ok(
            "scale",
            "chat",
            "--version",
            "m:slow",
            "-n",
            1,
            "--runtime",
            "web",
            "--drain-seconds",
            0,
            "--wait",
        )
        client = lab.client()
        waiting = lab.begin("scale", "chat", "--machines", 2, "--wait")
        assert until(lambda: client.get_deployment("chat").machines == 2, 30)
        if not CONTROL:
            client.rollback("chat")
        result = finish(waiting, 90)
        sizes = [len(each.members) or 1 for each in client.endpoints("chat")]
        is_right = result.returncode == (0 if sizes == [2] else 1)
        return (
            not is_right,
            f"the serving replicas span {sizes} machines, and `scale --machines 2 --wait` gave {said(result)}",
        )


run(main)
