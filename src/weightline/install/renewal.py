"""Keeps a running node's certificate new. TLS contexts notice the file change by themselves."""

import logging
import random
import threading
import time
from collections.abc import Callable
from pathlib import Path

from weightline.common.config import ControllerConfig
from weightline.common.files import write_secret
from weightline.install.cluster import api_hosts
from weightline.net.pki.authority import Authority, load_key
from weightline.net.pki.identity import Credentials, Role
from weightline.records.reasons import WeightlineError

log = logging.getLogger(__name__)

RENEW_EVERY_S = 3600.0
_FIRST_RETRY_S = 2.0
_GLANCE_S = 3.0
_JUMP_S = 86_400.0
_AFTER_REFUSAL_S = 20.0
"""A refusal brings a renewal forward only if the last was this long ago."""


def keep_renewing(renew: Callable[[], None], refused: threading.Event | None = None) -> None:
    """Calls `renew` now, and then hourly on a thread, or soon after `refused` is set.

    Renewing this often shows a fault long before the certificate expires.
    """

    wake = refused or threading.Event()

    def loop() -> None:
        retry_s = _FIRST_RETRY_S
        while True:
            offset_s = _clock_offset_s()
            wake.clear()
            try:
                renew()
                pause_s, retry_s = RENEW_EVERY_S, _FIRST_RETRY_S
            except (WeightlineError, OSError, ValueError) as error:
                log.warning("could not renew the certificate: %s", error)
                pause_s, retry_s = retry_s, min(2 * retry_s, RENEW_EVERY_S / 4)
            due_at = time.monotonic() + random.uniform(0.75, 1.0) * pause_s
            soonest = time.monotonic() + random.uniform(0.5, 1.0) * _AFTER_REFUSAL_S
            # A certificate that was dated by a wrong clock is replaced as soon as the clock is set.
            while time.monotonic() < due_at and abs(_clock_offset_s() - offset_s) < _JUMP_S:
                time.sleep(min(pause_s, _GLANCE_S))
                if wake.is_set():
                    due_at = min(due_at, soonest)

    threading.Thread(target=loop, name="renewal", daemon=True).start()


def _clock_offset_s() -> float:
    return time.time() - time.monotonic()


def renew_controller(config: ControllerConfig) -> None:
    if config.authority is not None:
        credentials = Credentials(config.credentials)
        key = load_key(credentials.key).public_key()
        certificate = Authority(Path(config.authority)).sign(
            Role.CONTROLLER, config.name, key, api_hosts(config.member)
        )
        write_secret(credentials.certificate, certificate, durable=True)
