"""The same request under the same key must give the same starts, also after the cluster was given a name."""

from kit import CONTROL, Lab, attempt, run


class Single(Lab):
    def __init__(self):
        super().__init__()
        self._options = self._options[2:]

    def file(self, site):
        return self.dir / "cluster.json"


def main():
    with Single() as lab:
        lab.publish("here", "m:v1")
        client = lab["here"]
        (first,) = client.wait(client.start("m:v1", key="burst-17", anywhere=True), 60)
        if not CONTROL:
            lab.ok("here", "site", "set", "--name", "paris")
        again = attempt(client.start, "m:v1", key="burst-17", anywhere=True)
        got = (
            [each.id for each in again] if isinstance(again, list) else f"{again.reason.code.value}: {again}"
        )
        return got != [first.id], f"The request made {first.id}. Its retry gave {got}."


run(main)
