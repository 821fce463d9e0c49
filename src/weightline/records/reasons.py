"""Why something was refused, failed or is waiting."""

from typing import Self

from weightline.records.base import Data, OpenEnum


class Code(OpenEnum):
    """The kinds of reason. `Reason.cause` tells the troubles of one kind apart."""

    # The request itself.
    BAD_REQUEST = "bad_request"
    TOO_LARGE = "too_large"
    UNAUTHORIZED = "unauthorized"
    FORBIDDEN = "forbidden"
    NOT_FOUND = "not_found"
    UNKNOWN_VERSION = "unknown_version"
    UNKNOWN_START = "unknown_start"
    UNKNOWN_MACHINE = "unknown_machine"
    UNKNOWN_DEPLOYMENT = "unknown_deployment"
    VERSION_CONFLICT = "version_conflict"
    KEY_CONFLICT = "key_conflict"
    CONFLICT = "conflict"
    STARTS_EXPIRED = "starts_expired"
    EVENTS_EXPIRED = "events_expired"
    METHOD_NOT_ALLOWED = "method_not_allowed"
    BAD_SOURCE = "bad_source"
    BAD_CONFIG = "bad_config"
    # The cluster.
    CATALOG_UNAVAILABLE = "catalog_unavailable"
    OVERLOADED = "overloaded"
    INTERNAL = "internal"
    NAME_IN_USE = "name_in_use"
    # Placing a start.
    NO_CAPACITY = "no_capacity"
    NO_DISK_SPACE = "no_disk_space"
    MODEL_TOO_LARGE = "model_too_large"
    UNKNOWN_RUNTIME = "unknown_runtime"
    UNKNOWN_PARAM = "unknown_param"
    VERSION_RETIRED = "version_retired"
    # Getting a copy.
    ORIGIN_UNAVAILABLE = "origin_unavailable"
    ORIGIN_CHANGED = "origin_changed"
    DISK_ERROR = "disk_error"
    STALLED = "stalled"
    # Running a server.
    SERVER_EXITED = "server_exited"
    NOT_READY = "not_ready"
    MACHINE_RESTARTED = "machine_restarted"
    MACHINE_SILENT = "machine_silent"
    MACHINE_DEAD = "machine_dead"
    BAD_RELEASE = "bad_release"


class Reason(Data):
    code: Code
    message: str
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
