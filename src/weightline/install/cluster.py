"""A cluster's secrets, and from them one self-contained folder for each node."""

import secrets
import time
from collections.abc import Sequence
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

import msgspec

from weightline.common import config
from weightline.common.config import (
    CONFIG_NAME,
    AgentConfig,
    ControllerConfig,
    MemberConfig,
    OriginAccess,
    OriginConfig,
    Tokens,
)
from weightline.common.files import write_secret
from weightline.net.channel import split_address
from weightline.net.pki.authority import AUTHORITY_DAYS, Authority, credential_of, load_key
from weightline.net.pki.identity import Role
from weightline.net.pki.tokens import tokens_in
from weightline.origin.machine_tokens import machine_token
from weightline.protocol.enrolment import expiring_join_token, new_join_token
from weightline.records.joining import DAY_S
from weightline.records.teams import new_secret

CLUSTER_FORMAT = 1
ORIGIN_AUTHORITY = "origin-ca.pem"
"""That of an origin which another site has made."""
_ORIGIN_TOKENS_NOTE = b"# `admin` must also list the token that is in each controller's origin-write.token.\n"


class Installation:
    """Makes new secrets in `folder`. Each `add_` method fills `folder/NAME` and returns its config file.

    Paths inside a node's folder are relative, so it works wherever it is copied. `settings` are further
    keys of the node's configuration.
    """

    _origin_authority = b""

    def __init__(
        self,
        folder: Path,
        members: Sequence[MemberConfig],
        origin_url: str,
        origin_options: dict[str, str] | None = None,
        own_origin: bool = True,
        *,
        site: str | None = None,
        sharing: "Installation | None" = None,
        guest: bool = False,
    ) -> None:
        """`own_origin` is false if every store is a bucket, which has credentials of its own.

        Several sites may be made in one folder, each `sharing` the tokens of the first. The origin does
        not know the tokens of a `guest`'s nodes.
        """
        self.folder = folder
        self.members = tuple(members)
        self._origin = OriginAccess(url=origin_url, options=origin_options or {})
        self._own_origin = own_origin
        authorities = self._make_folder(f"authorities@{site}" if site else "authorities")
        self._nodes = Authority.create(authorities / "nodes")
        self._etcd = Authority.create(authorities / "etcd")
        self.tokens = Tokens(
            metrics=(_new_token(),),
            read=(_new_token(),),
            start=(_new_token(),),
            admin=(_new_token(),),
            gate=(_new_token(),),
            join=(new_join_token(self._nodes.pem.decode()),),
        )
        self._origin_tokens = {"read": _new_token(), "write": _new_token()}
        if sharing:
            self.tokens = msgspec.structs.replace(sharing.tokens, join=self.tokens.join)
            self._origin_tokens.update({} if guest else sharing._origin_tokens)

    @classmethod
    def reopen(cls, folder: Path, controller: str) -> "Installation":
        """From what one of its controllers was given, which is enough for `add_agent`."""
        settings = config.load(folder / controller / CONFIG_NAME, ControllerConfig)
        installation = cls.__new__(cls)
        installation.folder, installation.members = folder, settings.members
        installation._origin = access = settings.agent_origin or settings.origin
        installation._own_origin = access.token_file is not None
        installation._nodes = Authority(Path(str(settings.authority)))
        installation._origin_tokens = {"read": tokens_in(access.token_file)[0]} if access.token_file else {}
        return installation

    def share_origin_of(self, lender: ControllerConfig) -> None:
        """Takes another site's access to Weightline's own origin, and none of its clients' tokens.

        The origin does not know this site's admin token, whose form therefore makes clients ask for a pass.
        """
        rights = {"write": lender.origin, "read": lender.agent_origin or lender.origin}
        self._origin_tokens = {
            right: tokens_in(str(access.token_file))[0] for right, access in rights.items()
        }
        self._own_origin = True
        self.tokens = msgspec.structs.replace(self.tokens, admin=(new_secret(),))
        if lender.origin.ca_file:
            self._origin_authority = Path(lender.origin.ca_file).read_bytes()
            write_secret(self.folder / "authorities" / ORIGIN_AUTHORITY, self._origin_authority)

    def add_controller(self, name: str, dir: Path | str, **settings: Any) -> Path:
        home = self._make_folder(name)
        member = next(member for member in self.members if member.name == name)
        certify_controller(home, member, self._nodes, self._etcd)
        config.save(home / "tokens.toml", self.tokens)
        controller = ControllerConfig(
            name=name,
            dir=str(dir),
            credentials="credentials",
            etcd_credentials="etcd-credentials",
            authority="authority",
            members=self.members,
            tokens_file="tokens.toml",
            origin=self._grant_origin(home, "write"),
            agent_origin=self._grant_origin(home, "read"),
            **settings,
        )
        return _save(home, controller)

    def add_origin(
        self, dir: Path | str, listen: str, name: str = "origin", url: str = "", **settings: Any
    ) -> Path:
        """A mirror has its own `name` and `url`, and the same tokens."""
        home = self._make_folder(name)
        if (url := url or self._origin.url).startswith("https:"):
            certify_origin(home, url, self._nodes)
            settings["credentials"] = "credentials"
        admin = (*self.tokens.admin, self._origin_tokens["write"])
        tokens = msgspec.structs.replace(self.tokens, admin=admin, gate=(), join=())
        write_secret(home / "tokens.toml", _ORIGIN_TOKENS_NOTE + msgspec.toml.encode(tokens))
        origin = OriginConfig(
            dir=str(dir),
            listen=listen,
            tokens_file="tokens.toml",
            read_token_file=self._write_origin_token(home, "read"),
            **settings,
        )
        return _save(home, origin)

    def add_agent(self, name: str, dir: Path | str, **settings: Any) -> Path:
        """For a local cluster. A real machine makes its own key and enrols."""
        home = self._make_folder(name)
        issued = self._nodes.issue(home / "credentials", Role.AGENT, name, days=AUTHORITY_DAYS)
        credential = credential_of(name, load_key(issued.key).public_key())
        settings.setdefault("controllers", tuple(member.address for member in self.members))
        agent = AgentConfig(
            name=name,
            dir=str(dir),
            credentials="credentials",
            origin=self._grant_origin(home, "read", credential),
            **settings,
        )
        return _save(home, agent)

    @property
    def authority(self) -> str:
        return self._nodes.pem.decode()

    def join_token(self, days: int) -> str:
        expires_at = int(time.time()) + days * DAY_S
        return expiring_join_token(self._nodes.pem.decode(), self.tokens.join[0], expires_at)

    def write_cluster_file(self, path: Path, **extra: Any) -> None:
        """What clients need, with the admin token."""
        described: dict[str, Any] = {
            "format": CLUSTER_FORMAT,
            "api": [member.api for member in self.members],
            "token": self.tokens.admin[0],
            "origin": self._origin.url,
        }
        if self._origin.options:
            described["origin_options"] = self._origin.options
        if any(url.startswith("https:") for url in (*described["api"], self._origin.url)):
            write_secret(path.with_name("ca.pem"), self._nodes.pem + self._origin_authority)
            described["ca_file"] = "ca.pem"
        write_secret(path, msgspec.json.format(msgspec.json.encode(described | extra)) + b"\n")

    def _make_folder(self, name: str) -> Path:
        (self.folder / name).mkdir(mode=0o700, parents=True, exist_ok=True)
        return self.folder / name

    def _grant_origin(self, home: Path, right: str, credential: str | None = None) -> OriginAccess:
        if not self._own_origin:
            return self._origin
        ca_file = "credentials/ca.pem"
        if self._origin_authority:
            write_secret(home / (ca_file := ORIGIN_AUTHORITY), self._origin_authority)
        return msgspec.structs.replace(
            self._origin,
            token_file=self._write_origin_token(home, right, credential),
            ca_file=None if self._origin.url.startswith("http:") else ca_file,
        )

    def _write_origin_token(self, home: Path, right: str, credential: str | None = None) -> str:
        name, standing = f"origin-{right}.token", self._origin_tokens[right]
        token = machine_token(standing, credential) if credential else standing
        write_secret(home / name, f"{token}\n".encode())
        return name


def certify_controller(home: Path, member: MemberConfig, nodes: Authority, etcd: Authority) -> None:
    etcd_hosts = {split_address(address)[0] for address in (member.etcd_client, member.etcd_peer)}
    # `weightline controller` replaces it at once with a shorter one; a local cluster never does.
    nodes.issue(home / "credentials", Role.CONTROLLER, member.name, api_hosts(member), AUTHORITY_DAYS)
    nodes.copy_to(home / "authority")
    # This authority's key stays off the controllers, so nothing there could renew it.
    hosts = sorted(etcd_hosts | {"127.0.0.1", "localhost"})
    etcd.issue(home / "etcd-credentials", Role.CONTROLLER, member.name, hosts, AUTHORITY_DAYS)


def certify_origin(home: Path, url: str, nodes: Authority) -> None:
    nodes.issue(home / "credentials", Role.AGENT, "origin+", [urlsplit(url).hostname or ""], AUTHORITY_DAYS)


def api_hosts(member: MemberConfig) -> list[str]:
    return sorted({urlsplit(member.api).hostname or "", split_address(member.address)[0]})


def _new_token() -> str:
    return secrets.token_hex(24)


def _save(home: Path, node: config.Config) -> Path:
    config.save(home / CONFIG_NAME, node)
    return home / CONFIG_NAME
