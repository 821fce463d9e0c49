"""The machine's side of enrolment. Its key is made here and never sent."""

import http.client
import logging
import random
import socket
import ssl
import time
from collections.abc import Sequence
from urllib.parse import urlsplit

import msgspec

from weightline.net import lookup
from weightline.net.pki.authority import create_key, load_key, signing_request
from weightline.net.pki.identity import Credentials
from weightline.protocol.enrolment import (
    AUTHORITY_PATH,
    ENROLMENT_PATH,
    Admission,
    Application,
    fingerprint,
    pinned_fingerprint,
)
from weightline.records.base import Data
from weightline.records.reasons import PASSING, Code, Reason, WeightlineError

log = logging.getLogger(__name__)

JOIN_PATIENCE_S = 60.0
_CALL_TIMEOUT_S = 15.0
_MAX_REPLY_BYTES = 1024 * 1024


class _Refusal(Data):
    reason: Reason


def join(name: str, credentials: Credentials, urls: Sequence[str], token: str) -> tuple[Admission, str]:
    """Also returns this machine's address on the way to the controller."""
    pinned = pinned_fingerprint(token)
    # The key is durable before the name is claimed for it, so a crash here only means asking again.
    if not credentials.key.exists():
        create_key(credentials.key, durable=True)
    application = _application(name, credentials)
    deadline, pause_s = time.monotonic() + JOIN_PATIENCE_S, 0.25
    while True:
        refusals = []
        for url in random.sample(urls, len(urls)):
            try:
                trust = ssl.create_default_context(cadata=_pinned_authority(url, pinned))
                reply, address = _call(url, trust, ENROLMENT_PATH, application, token)
                return msgspec.json.decode(reply, type=Admission), address
            except WeightlineError as error:
                # One controller's certificate or tokens may be wrong while the others' are right.
                if error.reason.code not in PASSING:
                    refusals.append(error)
                if len(refusals) == len(urls):
                    raise
                if time.monotonic() > deadline:
                    raise (refusals[0] if refusals else error) from None
                log.warning("still trying to join: %s", error)
        if 2 * len(refusals) > len(urls):
            raise refusals[0]
        time.sleep(random.uniform(pause_s, 2 * pause_s))
        pause_s = min(2 * pause_s, 4.0)


def renew(name: str, credentials: Credentials, url: str) -> Admission:
    """Works with an expired certificate too: only the key counts."""
    trust = ssl.create_default_context(cafile=credentials.authority)
    reply, _ = _call(url, trust, ENROLMENT_PATH, _application(name, credentials))
    return msgspec.json.decode(reply, type=Admission)


def renew_at_any(name: str, credentials: Credentials, urls: Sequence[str]) -> Admission:
    """Tries them in turn, unless one refuses the key."""
    for url in urls[:-1]:
        try:
            return renew(name, credentials, url)
        except WeightlineError as error:
            if error.reason.code is Code.UNAUTHORIZED:
                raise
    return renew(name, credentials, urls[-1])


def _application(name: str, credentials: Credentials) -> bytes:
    return msgspec.json.encode(Application(signing_request(name, load_key(credentials.key))))


def _pinned_authority(url: str, pinned: str) -> str:
    # Nothing secret is sent on this unverified connection, and the answer is checked against the pin.
    anyone = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    anyone.check_hostname = False
    anyone.verify_mode = ssl.CERT_NONE
    reply, _ = _call(url, anyone, AUTHORITY_PATH)
    try:
        # Encoded afresh, so that only the bytes that were hashed are trusted.
        authority = ssl.DER_cert_to_PEM_cert(ssl.PEM_cert_to_DER_cert(reply.decode()))
        if fingerprint(authority) == pinned:
            return authority
    except ValueError:
        pass
    raise WeightlineError(
        Code.UNAUTHORIZED, f"{url} is not the cluster that this join token is for; the token was not sent"
    )


def _call(
    url: str, trust: ssl.SSLContext, path: str, body: bytes | None = None, token: str | None = None
) -> tuple[bytes, str]:
    headers = {"Content-Type": "application/json"} | ({"Authorization": f"Bearer {token}"} if token else {})
    connection = http.client.HTTPSConnection(urlsplit(url).netloc, context=trust)
    try:
        plain = lookup.connect(connection.host, connection.port, _CALL_TIMEOUT_S)
        connection.sock = trust.wrap_socket(plain, server_hostname=connection.host)
        connection.request("POST" if body else "GET", urlsplit(url).path.rstrip("/") + path, body, headers)
        address = connection.sock.getsockname()[0]
        response = connection.getresponse()
        reply = response.read(_MAX_REPLY_BYTES)
    except ssl.SSLCertVerificationError as error:
        raise WeightlineError(
            Code.BAD_CONFIG,
            f"{url} has the wrong certificate ({error.verify_message}); use the host given to `init`",
        ) from None
    except (OSError, http.client.HTTPException) as error:
        cause = "its name does not resolve" if isinstance(error, socket.gaierror) else error
        raise WeightlineError(Code.CATALOG_UNAVAILABLE, f"cannot reach {url}: {cause}") from None
    finally:
        connection.close()
    if response.status == 200:
        return reply, address
    try:
        reason = msgspec.json.decode(reply, type=_Refusal).reason
    except msgspec.DecodeError:
        code = Code.CATALOG_UNAVAILABLE if response.status >= 500 else Code.BAD_CONFIG
        reason = Reason(code, f"answered {response.status}; is it a controller's API?")
    raise WeightlineError(reason.code, f"{url}: {reason.message}")
