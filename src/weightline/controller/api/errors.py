"""The HTTP form of each failure."""

import msgspec
from aiohttp import web

from weightline.records.reasons import Code, Reason
from weightline.records.views import Failure

STATUSES = {
    400: (Code.BAD_REQUEST, Code.BAD_SOURCE, Code.UNKNOWN_PARAM),
    401: (Code.UNAUTHORIZED,),
    403: (Code.FORBIDDEN,),
    404: (
        Code.NOT_FOUND,
        Code.UNKNOWN_VERSION,
        Code.UNKNOWN_START,
        Code.UNKNOWN_MACHINE,
        Code.UNKNOWN_DEPLOYMENT,
    ),
    405: (Code.METHOD_NOT_ALLOWED,),
    409: (Code.CONFLICT, Code.VERSION_CONFLICT, Code.KEY_CONFLICT, Code.VERSION_RETIRED),
    410: (Code.STARTS_EXPIRED, Code.EVENTS_EXPIRED),
    412: (Code.CONFLICT,),
    413: (Code.TOO_LARGE,),
    429: (Code.OVERLOADED,),
    500: (Code.INTERNAL, Code.BAD_CONFIG),
    503: (Code.CATALOG_UNAVAILABLE, Code.ORIGIN_UNAVAILABLE, Code.MACHINE_SILENT),
}
"""Any other code is about the cluster's present state, so it is a 409."""

_STATUS_OF = {code: status for status, codes in STATUSES.items() for code in codes if status != 412}
_HEADERS = {401: {"WWW-Authenticate": "Bearer"}, 429: {"Retry-After": "1"}, 503: {"Retry-After": "1"}}


def failure_response(reason: Reason) -> web.Response:
    status = 412 if reason.cause == "etag_mismatch" else _STATUS_OF.get(reason.code, 409)
    # A message may quote bytes from a URL or a header that are not text.
    printable = Reason(reason.code, reason.message.encode(errors="replace").decode(), reason.cause)
    return web.Response(
        body=msgspec.json.encode(Failure(printable)),
        status=status,
        headers=_HEADERS.get(status),
        content_type="application/json",
    )
