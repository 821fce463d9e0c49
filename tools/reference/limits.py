"""The limits that a user can meet, with the values that the code enforces."""

from collections.abc import Iterator

from tools.reference.text import size, table
from weightline.agent.launcher import server_logs
from weightline.catalog.operations import MAX_CONTROLLERS
from weightline.controller.api import connections, eventlog, inputs, replies, server, starts
from weightline.controller.leader import history, sizes
from weightline.etcd.supervisor.upkeep import Limits
from weightline.origin import folders, http_server, strangers
from weightline.policy.sites.membership import MOST_SITES
from weightline.records import changes, deadlines, limits, manifests, names, retention, teams
from weightline.records.starts import MAX_MEMBERS

_QUOTA = Limits().quota_bytes
_Limit = tuple[str, int | str] | tuple[str, int | str, str]
"""What is limited, the most of it, and what happens beyond that unless the request is simply refused."""
_LIMITS: dict[str, list[_Limit]] = {
    "Versions": [
        ("Characters in NAME:TAG", names.MAX_VERSION_LENGTH),
        ("Files in a version", limits.MAX_FILES),
        ("Files in all its parts, counted for each rank", limits.MAX_FILES_IN_PARTS),
        ("One file", size(manifests.MAX_FILE_BYTES)),
        ("One path", size(manifests.MAX_PATH_BYTES)),
        ("All paths of a version", size(manifests.MAX_ALL_PATHS_BYTES)),
        ("Places in `only_in`, and in `allow_guest`", limits.MAX_PLACES),
    ],
    "Starts": [
        ("Replicas in a request or a deployment", limits.MAX_REPLICAS),
        ("The records of one request", size(limits.MAX_COMMIT_BYTES), "The refusal says how many would fit."),
        ("Machines in one replica", MAX_MEMBERS),
        ("Members of groups in one request", sizes.MAX_MEMBERS_A_REQUEST),
        ("`params`, `labels` and `with` together", size(limits.MAX_SPEC_BYTES)),
        (
            "Queued starts",
            limits.MAX_QUEUED_STARTS,
            f"A team gets at most {limits.MAX_QUEUED_A_MACHINE:,} for each machine, or one request. "
            "The deployments of no team count as one team. A lost replica is always replaced.",
        ),
        (
            "The records of one machine's live starts",
            size(limits.MAX_MACHINE_START_BYTES),
            f"More get the cause `too_many_starts`. A plain start takes about {sizes.START_BYTES} bytes.",
        ),
        ("Attachments of one server", limits.MAX_SERVER_ATTACHMENTS),
        ("Attachments on one machine", limits.MAX_MACHINE_ATTACHMENTS),
        ("Attachments in a site, counted for each replica", limits.MAX_SITE_ATTACHMENTS),
        ("A server's log", size(server_logs.MAX_LOG_BYTES), "The oldest output is dropped."),
        ("One read of that log", size(starts.MAX_LOG_BYTES)),
    ],
    "The fleet": [
        ("Controllers in a site", MAX_CONTROLLERS),
        ("Sites", MOST_SITES),
        ("GPUs on a machine", limits.MAX_GPUS),
        ("Characters in a machine's name", names.MAX_NAME_LENGTH),
        ("Days to a drain's deadline", int(deadlines.MAX_WITHIN_S / history.DAY_S)),
        ("Teams", teams.MAX_TEAMS),
        ("Names that have or had a rule of `retain`", retention.MAX_RULES),
        ("Such names of one team", retention.MAX_RULES_OF_A_TEAM),
        ("Valid named tokens", teams.MAX_LIVE_TOKENS),
    ],
    "The catalog": [
        (
            "Its size",
            size(_QUOTA),
            "From three quarters of that, new starts, deployments and versions get the cause `catalog_full`. "
            "Stops, existing deployments and clean-up still work.",
        ),
        (
            "Ended starts",
            f"{history.KEEP_ENDED_S / history.DAY_S:g} days and {size(int(_QUOTA * history.ENDED_SHARE))}",
            f"Of those that are over a day old, only the newest {history.KEEP_NEWEST_ENDED:,} stay. Younger "
            "ones go only from the team that has the most, and their keys get `starts_expired`. Refused "
            "starts are counted apart.",
        ),
        ("Keys of requests for starts, in a day", history.MAX_START_KEYS),
        (
            "Records of `Idempotency-Key`, in a day",
            size(int(_QUOTA * history.CALL_KEYS_SHARE)),
            "A new key gets the cause `keys_full`. The command line and the Python client go on working.",
        ),
        ("Events from which a stream can resume", eventlog.MAX_EVENTS, "An older id gets `events_expired`."),
        ("Entries in `changes`", changes.MAX_CHANGES, "The most repeated call loses its oldest."),
    ],
    "Calls": [
        ("A request's body", size(limits.MAX_REQUEST_BYTES)),
        ("Items in a page, and ids or machines in a request", limits.MAX_PAGE_ITEMS),
        ("Characters in an `Idempotency-Key`", inputs.MAX_KEY_LENGTH),
        (
            "The time for a call",
            f"{server.ANSWER_WITHIN_S:g} s",
            "It gets 503. Streams, metrics and long calls, such as save, purge and verify, have no deadline.",
        ),
        *(
            (f"One caller's {lane} calls in progress on a controller", most, "One more gets 429.")
            for lane, most in server.MAX_IN_PROGRESS.items()
        ),
        (
            f"Unread replies of over {size(replies.PIECE_BYTES)}, together",
            size(replies.UNREAD_BYTES),
            "Callers that read nothing are hung up on. If that leaves no room, a large read gets 429.",
        ),
        (
            "What connections that have shown no token have sent, together",
            size(connections.STRANGERS_BYTES),
            "The largest and the idlest are closed.",
        ),
    ],
    "Weightline's own origin": [
        ("Connections", http_server.MOST_CONNECTIONS, "Further callers wait their turn."),
        ("Connections that have shown no token", strangers.MOST_STRANGERS, "The oldest are closed."),
        ("A request's line and headers", size(http_server.HEAD_BYTES)),
        ("Writes under way in one folder", folders.MOST_WRITES, "One more gets 503."),
        ("Requests under way in one of two folders", folders.MOST_OF_ONE_FOLDER, "One more gets 503."),
    ],
}


def blocks() -> Iterator[str]:
    yield "# Limits"
    yield "A request that would pass one of these is refused with a reason, unless the table says otherwise."
    yield (
        "Teams share the limits on queued starts, a machine's starts, attachments and keys. A team may take "
        "more only while it has less than is free, so it never gets over half."
    )
    for heading, its_limits in _LIMITS.items():
        yield f"## {heading}"
        yield table(("What", "At most", "Beyond that"), (_row(*limit) for limit in its_limits))


def _row(what: str, most: int | str, beyond: str = "") -> tuple[str, str, str]:
    return what, f"{most:,}" if isinstance(most, int) else most, beyond
