"""Turning obstore's errors into causes that a user can act on."""

import re

from weightline.records.reasons import WeightlineError

_PASSING_CODES = re.compile(
    r"<Code>(RequestTimeout|IncompleteBody|BadDigest|XAmzContentSHA256Mismatch|OperationAborted"
    r"|ConditionalRequestConflict|InternalError)</Code>"
)
_BUSY = re.compile(
    r"status code: (429|503) |(<Code>|code: )"
    r"(SlowDown|(KMS\.)?Throttling(Exception)?|RequestLimitExceeded|RequestThrottled|TooManyRequests)\b"
)
_AWAY = re.compile(r"status code: (408|5\d\d) |kind: (Connect|Request|Interrupted)\b")
_FAILED_UNDER_200 = "Got invalid multipart response"
"""S3 can fail to join an upload's parts after it has sent its status."""
_WRONG_REGION = re.compile(
    r"status code: 30[17] |PermanentRedirect|IllegalLocationConstraint|configured region|region '.*' is wrong"
)


class Gone(Exception):
    """The object is missing, or is not the one that was asked for."""


class InArchive(Gone):
    """Somebody must restore the object before it can be read."""


class Passing(WeightlineError):
    """The same request may well succeed, so it is sent a few times more."""


class Away(WeightlineError):
    """The store cannot be reached or has failed, so the request is sent again for a time."""


class Busy(Away):
    """The store asks for fewer requests."""


class Silent(Away):
    """No answer came in time."""


class TooSlow(Silent):
    """An upload took too long each time that it was sent."""


class Unauthorized(WeightlineError):
    """The server does not accept the credentials."""


class Denied(WeightlineError):
    """The server knows the credentials, and refuses them this request."""


class OddKey(WeightlineError):
    """A listing has a key, such as one with `//`, on which obstore gives up."""


def kind_of(error: Exception, uploading: bool) -> type[WeightlineError]:
    text = str(error)
    if re.search(r"EmptySegment|BadSegment", text):
        return OddKey
    if "status code: 401 " in text:
        return Unauthorized
    if "<Code>AccessDenied</Code>" in text:
        return Denied
    if timed_out(error):
        return TooSlow if uploading else Silent
    if "<Code>InvalidBlockList</Code>" in text:
        return Passing  # Azure's answer when obstore repeats an upload's last request, whose reply was lost.
    if re.search(r"after \d+ retries", text):
        return WeightlineError
    if _BUSY.search(text):
        return Busy
    if _AWAY.search(text):
        return Away
    if _PASSING_CODES.search(text) or _FAILED_UNDER_200 in text or re.search(r"kind: (Body|Decode)", text):
        return Passing
    return WeightlineError


def cause_of(error: Exception) -> str:
    """The error as one line, without the request's URL, which may be signed."""
    summary, _, detail = str(error).partition("\n\nDebug source:")
    if re.search(r"/latest/api/token|/computeMetadata/|/metadata/identity/", summary):
        return "found no credentials; set the provider's variables, such as AWS_ACCESS_KEY_ID"
    if "BadScheme" in detail:
        return "plain HTTP is for loopback only; use https://, or set AWS_ALLOW_HTTP=true"
    if _WRONG_REGION.search(summary):
        right = re.search(r"expecting '([\w-]+)'|\.s3[.-]([a-z]{2}-[\w-]+-\d)\.[\w.]+</Endpoint>", summary)
        region = right[right.lastindex or 0] if right else "the bucket's"
        return f"the bucket is in another region; set AWS_REGION, or the origin's `region`, to {region}"
    if re.search(r"TunnelUnsuccessful|ProxyAuthRequired|status code: 407", summary + detail):
        return "the proxy refused the connection; check HTTPS_PROXY and NO_PROXY"
    if status := re.search(r"status code: (\d+ [A-Za-z ]+)", summary):
        said = re.search(r"<Message>([^<\n]{1,400})", summary)
        if not said and "<html" in summary.lower():
            return f"a proxy or web server, and not the object store, answered {status[1]}"
        return f"it answered {status[1]}" + (f" ({said[1]})" if said else "")
    if system := re.search(r'message: "([^"]+)"', detail):
        return system[1]
    if timed_out(error):
        return "it does not answer, or is far too slow"
    if certificate := re.search(r"InvalidCertificate\(\s*(\w+)", detail):
        return f"its certificate was refused ({certificate[1]})"
    return re.sub(r"\?\S+", "", " ".join(summary.split()))[:300]


def is_of_a_part(error: Exception) -> bool:
    """Whether an upload failed at one of its parts, and so before they could be joined."""
    return bool(re.search(r"partNumber=|comp=block&", failed_url(error) or ""))


def right_named_in(denial: Denied) -> str | None:
    """The right that S3 says is lacking, such as `kms:Decrypt`. It tells only callers of its own account."""
    found = re.search(r"\b(?:s3|s3express|kms|sts):[A-Z]\w+", str(denial))
    return found[0] if found else None


def failed_url(error: Exception) -> str | None:
    found = re.search(r"Error performing [A-Z]+ (https?://\S+)", str(error))
    return found[1] if found else None


def is_archived(error: Exception) -> bool:
    """Whether the object is in a tier from which somebody must restore it before it can be read."""
    return bool(re.search(r"<Code>(InvalidObjectState|BlobArchived|BlobBeingRehydrated)</Code>", str(error)))


def timed_out(error: Exception) -> bool:
    return isinstance(error, TimeoutError) or "TimedOut" in str(error)


def is_panic(error: BaseException) -> bool:
    """Whether obstore's Rust code panicked. It goes by the name, since neither class can be imported."""
    return type(error).__name__ in ("RustPanic", "PanicException")
