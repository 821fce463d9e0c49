"""The list of controllers, kept beside the credentials as well: a restore begins with every disk empty."""

import logging
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path

from weightline.common import checked_json
from weightline.common.config import ControllerConfig, MemberConfig
from weightline.common.files import write_secret
from weightline.etcd.gossip import Membership

log = logging.getLogger(__name__)

_writer = ThreadPoolExecutor(1, "remember")
"""One thread, so that an older list never replaces a newer one."""


def recall(config: ControllerConfig) -> Membership:
    """The saved list of controllers, or the configuration's if none has been saved."""
    try:
        return checked_json.decode(_path(config).read_bytes(), Membership)
    except FileNotFoundError:
        pass
    except ValueError:
        log.error("%s is damaged, and counts as missing", _path(config))
    return Membership(0, config.members)


def remember(config: ControllerConfig, membership: Membership) -> Future[None]:
    """Saves the list in the background.

    If a crash loses the write, the next start learns the list again and repeats it.
    """
    return _writer.submit(_write, config, membership)


def remember_predecessors(config: ControllerConfig, leaving: tuple[MemberConfig, ...]) -> None:
    """For a new controller, which must wait for those that it replaces even before one has reached it."""
    successors = {each.name: config.name for each in leaving}
    _write(config, Membership(0, config.members, leaving, successors=successors))


def _write(config: ControllerConfig, membership: Membership) -> None:
    try:
        write_secret(_path(config), checked_json.encode(membership), durable=True)
    except OSError as error:
        log.error("cannot write %s (%s); bring `members` up to date by hand", _path(config), error.strerror)


def _path(config: ControllerConfig) -> Path:
    return Path(config.etcd_credentials) / "members.json"
