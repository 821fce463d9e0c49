"""The order of the writes of `apply`."""

from weightline.client.differences import Difference
from weightline.client.fleet_file import Fields, Place, dotted
from weightline.records.reasons import Code, WeightlineError

_ORDER = ("-retain", "teams", "keep", "-attachments", "deployments", "attachments", "retain")
"""A rule goes before, and comes after, whatever spares a version from it. The other deletions come last."""


def in_stages(differences: list[Difference]) -> list[list[Difference]]:
    """The writes of one stage may be made at once. Raises if no order lets each hand over its versions."""
    # A deployment's attachments go with it, once its replicas have drained.
    deleted = {each.name for each in differences if (each.action, each.kind) == ("delete", "deployments")}
    waiting = sorted((each for each in differences if each.deployment not in deleted), key=_rank)
    stages, arrived = list[list[Difference]](), set[str]()
    while waiting:
        next_rank = {each.place[:2]: _rank(each) for each in reversed(waiting)}
        due = [each for each in waiting if _rank(each) == next_rank[each.place[:2]]]
        if not (ready := [each for each in due if arrived.issuperset(each.hands_over)]):
            version = min(set(due[0].hands_over) - arrived)
            message = (
                f"{dotted(due[0].place)} would have to let go of {version} before another entry has it, and "
                "a rule of `retain` could purge it meanwhile; nothing was changed. Move it in two steps, of "
                f"which the first only adds it, or have an admin run `weightline warm {version} --copies 1 "
                "--keep`, which this token may not"
            )
            raise WeightlineError(Code.CONFLICT, message)
        stages.append(stage := [each for each in ready if _rank(each) == _rank(ready[0])])
        arrived.update(*(named_by(each.place, each.after) for each in stage))
        made = {each.place for each in stage}
        waiting = [each for each in waiting if each.place not in made]
    return stages


def named_by(place: Place, entry: Fields) -> set[str]:
    if place[0] == "keep":
        return {place[1]} if entry.get("copies") else set()
    return {entry["version"], *entry.get("with", {}).values()} if "version" in entry else set()


def _rank(change: Difference) -> int:
    kind = "-" * (change.action == "delete" or change.after.get("copies") == 0) + change.kind
    return _ORDER.index(kind) if kind in _ORDER else len(_ORDER)
