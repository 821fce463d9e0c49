"""A real machine's folder: `config.toml`, `credentials/`, and by default the weights."""

import os
import random
import socket
from collections.abc import Callable, Sequence
from contextlib import suppress
from pathlib import Path
from typing import Any

import msgspec

from weightline.agent.launcher.processes import has_servers
from weightline.common import config
from weightline.common.config import CONFIG_NAME, AgentConfig, is_loopback
from weightline.common.files import full_path, write_secret
from weightline.install import joining
from weightline.install.addresses import AGENT_PORT, CONTROLLER_PORT, GATEWAY_PORT, Endpoint
from weightline.net.channel import split_address
from weightline.net.pki.identity import Credentials
from weightline.origin.providers import CHECKS_ITSELF
from weightline.protocol.enrolment import Admission
from weightline.protocol.known_controllers import KnownControllers
from weightline.records.names import check_name
from weightline.records.reasons import Code, WeightlineError

_LAST_STORE = "last-store"
_UNTIL_ADMITTED = {"controllers": ["localhost:1"], "origin": {"url": "https://localhost"}}


def prepare(
    home: Path,
    settings: dict[str, Any],
    host: str | None = None,
    port: int | None = None,
    join: Sequence[str] = (),
    token_file: Path | None = None,
    enrol: Callable[[str, Credentials, Sequence[str]], Admission] | None = None,
) -> AgentConfig:
    """Lays `settings` over the saved configuration, and enrols the machine unless it is enrolled already.

    `enrol` takes the place of a join token. It gets the machine's name, credentials and controllers.
    """
    path, own_token = home / CONFIG_NAME, home / config.JOIN_TOKEN_NAME
    saved = config.load(path, AgentConfig) if path.exists() else None
    table = (msgspec.to_builtins(saved) if saved else _first_settings(settings)) | settings
    if host or port:
        table |= _addresses(
            host or table["host"], port or split_address(table["peer_address"])[1], bool(host)
        )
    # Everything is checked before the name is claimed.
    agent = config.convert(table, AgentConfig, home)
    check_name("machine", agent.name)
    check_name("rack", agent.rack)
    store = Path(agent.dir).resolve()
    if saved:
        _check_store(home, saved, store)
    credentials = Credentials(agent.credentials)
    was_enrolled = credentials.certificate.exists()
    if saved and was_enrolled:
        if agent.name != saved.name:
            raise WeightlineError(
                Code.BAD_CONFIG,
                f"{home} is enrolled as {saved.name}; to rename it, run `weightline forget {saved.name}`, "
                f"delete {credentials.folder} and join again",
            )
    elif enrol:
        agent = _accept(agent, enrol(agent.name, credentials, _urls(join)))
    else:
        urls = _urls(join) or agent.api
        if not urls or not (token_file or own_token.exists()):
            raise WeightlineError(
                Code.BAD_CONFIG,
                f"this machine is not enrolled; add --join CONTROLLER, and put the join token in {own_token}",
            )
        admission, address = joining.join(agent.name, credentials, urls, _read_token(token_file or own_token))
        if not saved and not host:
            if is_loopback(address) and not is_loopback(split_address(admission.controllers[0])[0]):
                raise WeightlineError(
                    Code.BAD_CONFIG,
                    "the controller is on this machine; add --host to say how others reach it",
                )
            agent = msgspec.structs.replace(agent, **_addresses(address, port or AGENT_PORT, False))
        agent = _accept(agent, admission)
    if token_file and os.path.isfile(token_file) and (secret := full_path(token_file)) != str(own_token):
        # It is the operator's file, so it stays. It is saved, since a later start need not name it again.
        lasting = (
            os.path.realpath(secret) if secret.startswith(("/dev/fd/", "/dev/stdin", "/proc/")) else secret
        )
        agent = msgspec.structs.replace(agent, hide=tuple(dict.fromkeys((*agent.hide, lasting))))
    if agent != saved:
        config.save(path, agent, durable=True)
    if _last_store(home) != store:
        with suppress(OSError):  # A full disk must not keep the agent from its servers.
            write_secret(home / _LAST_STORE, bytes(store))
    # Servers run as the agent's user, and must not find a way to enrol.
    if os.path.lexists(own_token):  # A read-only disk refuses even the deletion of what is not there.
        own_token.unlink()
    return _also_dialling(agent, join) if was_enrolled else agent


def gateway_settings(text: str | None) -> dict[str, Any]:
    """What `--gateway` changes. The address may be a translated one, so the agent listens on all its own."""
    if text is None:
        return {}
    if text == "off":
        return {"gateway": None, "listen_gateway": None}
    endpoint = Endpoint.parse("--gateway", text, GATEWAY_PORT)
    return {"gateway": endpoint.address(), "listen_gateway": endpoint.listen()}


def _also_dialling(agent: AgentConfig, join: Sequence[str]) -> AgentConfig:
    """Every controller that an enrolled machine knows of may have been replaced while it was off."""
    endpoints = (Endpoint.parse("--join", url, CONTROLLER_PORT) for url in join)
    unknown = [endpoint.address(1) for endpoint in endpoints if endpoint.url not in agent.api]
    return msgspec.structs.replace(agent, controllers=(*agent.controllers, *unknown))


def renew(home: Path, join: Sequence[str] = ()) -> None:
    """Takes a new certificate, the origin's current token and the controllers' current addresses."""
    agent = config.load(home / CONFIG_NAME, AgentConfig)
    admission = _ask_to_renew(agent, join)
    if (renewed := _accept(agent, admission)) != agent:
        config.save(home / CONFIG_NAME, renewed, durable=True)


def check_owner(home: Path) -> None:
    """Refuses to run as the wrong user, since an agent could not read a certificate that root wrote.

    Until it is enrolled, an agent belongs to whoever has its folder.
    """
    path = home / CONFIG_NAME
    certificate = (
        Credentials(config.load(path, AgentConfig).credentials).certificate if path.exists() else None
    )
    owner = os.geteuid()
    if certificate and certificate.exists():
        owner = certificate.stat().st_uid
    elif owner == 0 and home.exists():
        owner = home.stat().st_uid
    if owner != os.geteuid():
        raise WeightlineError(
            Code.BAD_CONFIG,
            f"the agent in {home} is another user's; run this under `sudo -u '#{owner}'`, "
            "or give the folder to this user",
        )


def _urls(join: Sequence[str]) -> list[str]:
    return [Endpoint.parse("--join", url, CONTROLLER_PORT).url for url in join]


def _ask_to_renew(agent: AgentConfig, join: Sequence[str]) -> Admission:
    """The running agent hears at once of a controller's replacement, and the configuration only here."""
    credentials = Credentials(agent.credentials)
    lists = KnownControllers.load(credentials).api, agent.api, _urls(join)
    if not (urls := list(dict.fromkeys(url for each in lists for url in random.sample(each, len(each))))):
        raise WeightlineError(Code.BAD_CONFIG, "this agent did not enrol, so it has nothing to renew")
    return joining.renew_at_any(agent.name, credentials, urls)


def _check_store(home: Path, saved: AgentConfig, store: Path) -> None:
    """Refuses another store while servers run.

    An agent finds its servers by their store, so on another one it would hand out their GPUs again.
    """
    last = _last_store(home) or Path(saved.dir).resolve()
    if last != store and has_servers(last):
        raise WeightlineError(
            Code.BAD_CONFIG,
            f"servers still run from {last}; start with --store {last}, "
            f"and run `weightline drain {saved.name}` before changing it",
        )


def _last_store(home: Path) -> Path | None:
    """The store that was last used. It is recorded apart from the configuration, which people edit."""
    path = home / _LAST_STORE
    return Path(os.fsdecode(path.read_bytes())) if path.exists() else None


def _first_settings(given: dict[str, Any]) -> dict[str, Any]:
    if missing := [
        flag for key, flag in (("gpus", "--gpus N"), ("disk_bytes", "--disk SIZE")) if key not in given
    ]:
        raise WeightlineError(Code.BAD_CONFIG, f"a new machine needs {' and '.join(missing)}")
    return {
        "name": socket.gethostname(),
        "dir": "store",
        "credentials": "credentials",
        "rack": "default",
        **_addresses("localhost", AGENT_PORT, False),
        **_UNTIL_ADMITTED,
    }


def _addresses(host: str, port: int, may_be_translated: bool) -> dict[str, Any]:
    """An address that was detected is also bound, so that the agent fails loudly if the machine loses it."""
    endpoint = Endpoint.parse("--host", host, port)
    return {
        "host": endpoint.host,
        "peer_address": endpoint.address(),
        "listen_peer": endpoint.listen() if may_be_translated else None,
        "metrics_address": (
            endpoint if is_loopback(endpoint.host) else Endpoint("127.0.0.1", endpoint.port)
        ).address(1),
    }


def _read_token(path: Path) -> str:
    try:
        return path.read_text("utf-8-sig", "replace").strip()
    except OSError as error:
        # The path is not shown: it may be the token itself, given by mistake.
        raise WeightlineError(Code.BAD_CONFIG, f"cannot read the token file: {error.strerror}") from None


def _accept(agent: AgentConfig, admission: Admission) -> AgentConfig:
    credentials = Credentials(agent.credentials)

    def keep(path: Path, text: str | None) -> str | None:
        if text is None:
            return None
        write_secret(path, text.encode(), durable=True)
        return str(path)

    # An operator may have come to this machine before the controllers.
    distrust = {CHECKS_ITSELF: "false"} if agent.origin.options.get(CHECKS_ITSELF) == "false" else {}
    origin = msgspec.structs.replace(
        admission.origin,
        options=admission.origin.options | distrust,
        token_file=keep(credentials.folder / "origin-read.token", admission.origin_token),
        ca_file=keep(credentials.folder / "origin-ca.pem", admission.origin_authority),
    )
    keep(credentials.authority, admission.authority)
    keep(credentials.certificate, admission.certificate)
    return msgspec.structs.replace(agent, controllers=admission.controllers, api=admission.api, origin=origin)
