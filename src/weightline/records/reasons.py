"""Why something was refused, failed or is waiting."""

from typing import Self

from weightline.records.base import Data, OpenEnum


class Code(OpenEnum):
    """The kinds of reason. `Reason.cause` tells the troubles of one kind apart."""

    BAD_REQUEST = "bad_request"
    """The request is malformed, or asks for something that cannot be done."""
    TOO_LARGE = "too_large"
    """The request exceeds a limit."""
    UNAUTHORIZED = "unauthorized"
    """The token or key is missing, wrong, expired or revoked."""
    FORBIDDEN = "forbidden"
    """The caller's role, team, namespace or site may not do this."""
    NOT_FOUND = "not_found"
    """The path, or the thing that it names, does not exist."""
    UNKNOWN_VERSION = "unknown_version"
    """No such version has been saved."""
    UNKNOWN_START = "unknown_start"
    """No start has this id, or it ended so long ago that it is no longer kept."""
    UNKNOWN_MACHINE = "unknown_machine"
    """No machine has this name."""
    UNKNOWN_DEPLOYMENT = "unknown_deployment"
    """No deployment has this name."""
    VERSION_CONFLICT = "version_conflict"
    """The version's name already stands for other files or terms. Use a new tag."""
    KEY_CONFLICT = "key_conflict"
    """The key has already been used for another request."""
    CONFLICT = "conflict"
    """The cluster's present state does not allow the change."""
    STARTS_EXPIRED = "starts_expired"
    """The key is known, but its starts are no longer kept. Nothing was started again."""
    EVENTS_EXPIRED = "events_expired"
    """The events since that id are no longer kept. Connect afresh, and then list the starts."""
    METHOD_NOT_ALLOWED = "method_not_allowed"
    """The path does not take this HTTP method."""
    BAD_SOURCE = "bad_source"
    """What was given to `publish` cannot be read, or is not a whole model."""
    BAD_CONFIG = "bad_config"
    """A configuration file or a node's option has a mistake."""
    CATALOG_UNAVAILABLE = "catalog_unavailable"
    """No sure answer could be had in time. A write may or may not have happened."""
    OVERLOADED = "overloaded"
    """The cluster cannot take the call now. Nothing changed, so try again later."""
    INTERNAL = "internal"
    """Weightline has a bug, so a write may or may not have happened. The controller's log says more."""
    NAME_IN_USE = "name_in_use"
    """Another machine already has this name."""
    NO_CAPACITY = "no_capacity"
    """No suitable machine has enough free GPUs."""
    NO_DISK_SPACE = "no_disk_space"
    """No machine with free GPUs can make room for the copy."""
    MODEL_TOO_LARGE = "model_too_large"
    """The version is larger than any machine's disk cap."""
    UNKNOWN_RUNTIME = "unknown_runtime"
    """No suitable machine has this runtime."""
    UNKNOWN_PARAM = "unknown_param"
    """The runtime does not take one of the params or further versions, or needs one that is missing."""
    VERSION_RETIRED = "version_retired"
    """The version has been retired, and takes no new starts."""
    ORIGIN_UNAVAILABLE = "origin_unavailable"
    """The origin does not answer, or refuses the credentials."""
    ORIGIN_CHANGED = "origin_changed"
    """The origin has lost one of the version's files, or has other bytes for it."""
    DISK_ERROR = "disk_error"
    """The machine's disk has failed, or its copy was found damaged."""
    STALLED = "stalled"
    """The start makes no progress just now. If that lasts, it moves or fails."""
    SERVER_EXITED = "server_exited"
    """The server ended although nobody had asked it to."""
    NOT_READY = "not_ready"
    """The server has not passed its readiness or health check, and should get no traffic."""
    MACHINE_RESTARTED = "machine_restarted"
    """The server was lost when its machine restarted, or was stopped on the machine."""
    MACHINE_SILENT = "machine_silent"
    """The machine has stopped answering. Its servers may still run."""
    MACHINE_DEAD = "machine_dead"
    """The machine was declared dead, or its time was up."""
    BAD_RELEASE = "bad_release"
    """The deployment's new release keeps failing, so its roll has halted."""


PASSING = (Code.CATALOG_UNAVAILABLE, Code.OVERLOADED)
"""The refusals of a cluster that may well take the same call in a moment."""
NOT_ALLOWED_HERE = "not_allowed_here"
OUTCOME_UNKNOWN = "outcome_unknown"
REBOOT_UNPROVEN = "reboot_unproven"
ENDED_BEFORE_RESTORE = "ended_before_restore"


class Reason(Data):
    """Why something was refused, has failed or is waiting."""

    code: Code
    message: str
    """What happened, for a person to read. Its wording may change in any release."""
    cause: str | None = None
    """A finer cause than `code`, for programs. Any release may add values."""


class WeightlineError(Exception):
    """An expected failure whose message is fit to show a user."""

    def __init__(self, code: Code, message: str, cause: str | None = None) -> None:
        super().__init__(code, message, cause)
        self.reason = Reason(code, message, cause)

    @classmethod
    def of(cls, reason: Reason) -> Self:
        return cls(reason.code, reason.message, reason.cause)

    def __str__(self) -> str:
        return self.reason.message
