"""Commands that are refused for their size, because what they would write could not be committed or sent."""

from collections.abc import Iterator, Mapping

from msgspec import msgpack

from weightline.records import commands
from weightline.records.limits import MAX_COMMIT_BYTES, MAX_SPEC_BYTES
from weightline.records.reasons import Code, Reason
from weightline.records.versions import Version

START_BYTES = 600
"""About what a new start takes in a commit, apart from its spec."""
MAX_MEMBERS_A_REQUEST = 2_500
"""Booking more could keep the leader from its commits for so long that a follower took over."""
MAX_OWNER_BYTES = 1_024
MAX_PART_BYTES = 1_536 * 1_024
"""Of what shares a record with other things. No object of Kubernetes is larger."""


def refusal_for_size(command: commands.Command, size: int, versions: Mapping[str, Version]) -> Reason | None:
    """`size` is that of the encoded command."""
    if size > MAX_COMMIT_BYTES:
        return Reason(Code.TOO_LARGE, f"this takes {size:,} bytes; the limit is {MAX_COMMIT_BYTES:,}")
    if isinstance(command, commands.TakeShare):
        # Its key may be longer than that of the request, which was accepted.
        size -= len(command.key)
    most = MAX_COMMIT_BYTES // (size + START_BYTES)
    if isinstance(command, commands.CreateStarts) and command.replicas > most:
        message = f"at most {most:,} replicas with these params and labels fit in one request"
        return Reason(Code.TOO_LARGE, message)
    if isinstance(command, commands.CreateStarts) and (version := versions.get(command.spec.version)):
        machines = command.spec.machines or version.terms.machines
        if machines > 1 and command.replicas > (most := min(most, MAX_MEMBERS_A_REQUEST) // machines):
            return Reason(
                Code.TOO_LARGE, f"at most {most:,} replicas of {machines} machines fit in one request"
            )
    for what, part, limit in _parts(command):
        if (taken := len(msgpack.encode(part))) > limit:
            return Reason(Code.TOO_LARGE, f"{what} takes {taken:,} bytes; the limit is {limit:,}")
    return None


def _parts(command: commands.Command) -> Iterator[tuple[str, object, int]]:
    match command:
        case commands.SteerPods() | commands.ClaimPod():
            for pod in command.pods if isinstance(command, commands.SteerPods) else (command.pod,):
                yield "a Pod's `owner`", pod.owner, MAX_OWNER_BYTES
                yield "a Pod's `labels`", pod.spec.labels, MAX_SPEC_BYTES
                yield "a Pod's `spec`", pod.spec, MAX_PART_BYTES
        case commands.DescribeNodes():
            yield from (("a node", node, MAX_PART_BYTES) for node in command.nodes.values())
            yield "`needs`", command.needs, MAX_PART_BYTES
        case commands.AllowVersions():
            yield "`allowed`", command.access, MAX_PART_BYTES
        case commands.RegisterAgent():
            yield "the machine's description", command.spec, MAX_PART_BYTES
