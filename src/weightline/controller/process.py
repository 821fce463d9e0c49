"""A controller as a process."""

import ctypes
import gc
import logging
import os
import sys

from weightline.common import logs
from weightline.common.config import ControllerConfig
from weightline.common.node import announce_ready, run_until_stopped
from weightline.controller import api, console, readiness
from weightline.controller.core import Core
from weightline.controller.sessions import enrolment
from weightline.controller.surroundings import Surroundings
from weightline.etcd.supervisor.straying import OutgrownError
from weightline.net.network import HOST_NETWORK, Network
from weightline.policy.scheduler.settings import Amendment

_M_ARENA_MAX = -8

log = logging.getLogger(__name__)


def run(config: ControllerConfig, amend: Amendment | None = None, network: Network = HOST_NETWORK) -> None:
    # With a heap each, gRPC's threads would all keep the memory of the largest reply that they received.
    ctypes.CDLL(None).mallopt(_M_ARENA_MAX, 1)
    # A full collection walks the whole image, so it must be rare.
    gc.freeze()
    gc.set_threshold(50_000, 20, 100)
    try:
        run_until_stopped(config.name, lambda: _serve(config, amend, network))
    except OutgrownError as error:
        log.error("%s", error)
        logs.flush()
        os.execv(sys.executable, sys.orig_argv)


async def _serve(config: ControllerConfig, amend: Amendment | None, network: Network) -> None:
    core = Core(config, Surroundings.real(config, network), amend)
    async with api.serve(core, [*enrolment.routes(core), *console.routes(core), *readiness.routes(core)]):
        announce_ready()
        await core.run()
