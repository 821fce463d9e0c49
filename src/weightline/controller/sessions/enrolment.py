"""Gives a machine its certificate: the first for a join token, later ones for proof of the same key."""

import logging
from datetime import UTC, datetime
from pathlib import Path

import msgspec
from aiohttp import web

from weightline.controller.api.inputs import read_body
from weightline.controller.core import Core
from weightline.net.pki.authority import Authority, credential_of, read_signing_request
from weightline.net.pki.identity import Role
from weightline.origin.providers import CHECKS_ITSELF
from weightline.protocol.enrolment import AUTHORITY_PATH, ENROLMENT_PATH, Admission, Application, expiry_of
from weightline.records.commands import EnrolMachine
from weightline.records.names import check_name
from weightline.records.reasons import Code, WeightlineError

MAX_APPLICATION_BYTES = 16 * 1024
"""Anyone may send one. A real one has under 1 kB."""

log = logging.getLogger(__name__)


def routes(core: Core) -> list[web.RouteDef]:
    if core.config.authority is None:
        return []
    desk = _EnrolmentHandler(core, Authority(Path(core.config.authority)))
    return [web.get(AUTHORITY_PATH, desk.show_authority), web.post(ENROLMENT_PATH, desk.admit)]


class _EnrolmentHandler:
    """The HTTP calls with which a machine gets or renews its certificate."""

    def __init__(self, core: Core, authority: Authority) -> None:
        self._core = core
        self._authority = authority
        self._tokens = core.tokens

    async def show_authority(self, request: web.Request) -> web.Response:
        return web.Response(body=self._authority.pem, content_type="application/x-pem-file")

    async def admit(self, request: web.Request) -> web.Response:
        application = await read_body(request, Application, MAX_APPLICATION_BYTES)
        name, key = read_signing_request(application.signing_request)
        check_name("machine", name)
        if bearer := request.headers.get("Authorization"):
            await self._enrol(name, credential_of(name, key), bearer.removeprefix("Bearer "))
        else:
            await self._check_enrolled(name, credential_of(name, key))
        origin_token = self._core.origin_tokens.token_for(credential_of(name, key))
        admission = self._admission(self._authority.sign(Role.AGENT, name, key).decode(), origin_token)
        return web.Response(body=msgspec.json.encode(admission), content_type="application/json")

    async def _enrol(self, name: str, credential: str, token: str) -> None:
        if self._tokens.role_of(token) == "join":
            log.warning(
                "%s joins with an entry of tokens.toml, which never expires; "
                "hand out tokens from `weightline join-token`, and then replace that entry",
                name,
            )
        else:
            self._check_unexpired(token)
        await self._core.barrier()
        self._core.recovery.check_enrolment(name, credential)
        await self._core.submit(EnrolMachine(name, credential))
        log.info("enrolled a machine", extra={"machine": name, "credential": credential})

    def _check_unexpired(self, token: str) -> None:
        expires_at = expiry_of(token, self._tokens.standing_join_tokens())
        if expires_at is None:
            problem = "is wrong or was withdrawn"
        elif expires_at < self._core.now():
            problem = f"expired on {datetime.fromtimestamp(expires_at, UTC):%Y-%m-%d at %H:%M} UTC"
        else:
            return
        raise WeightlineError(
            Code.UNAUTHORIZED, f"the join token {problem}; `weightline join-token` makes one"
        )

    async def _check_enrolled(self, name: str, credential: str) -> None:
        # A stale image would renew the certificate of a machine that was just forgotten.
        await self._core.barrier()
        self._core.recovery.refuse_lapsed(name, credential)
        enrolment = self._core.catalog.state.enrolments.get(name)
        if enrolment is None or enrolment.credential != credential:
            raise WeightlineError(
                Code.UNAUTHORIZED,
                f"this key is not enrolled as {name}; delete the agent's credentials folder and join again",
            )

    def _admission(self, certificate: str, origin_token: str | None) -> Admission:
        config, members = self._core.config, self._core.catalog.members
        origin = config.agent_origin
        if origin is None:
            raise WeightlineError(
                Code.BAD_CONFIG, f"add `agent_origin` (read-only) to the configuration of {config.name}"
            )
        # Only the controller's own table can vouch for the store, but either can doubt it.
        options = {name: value for name, value in config.origin.options.items() if name == CHECKS_ITSELF}
        options |= {
            name: value for name, value in origin.options.items() if (name, value) != (CHECKS_ITSELF, "true")
        }
        return Admission(
            certificate=certificate,
            authority=self._authority.trusted.decode(),
            controllers=tuple(member.address for member in members),
            api=tuple(member.api for member in members),
            origin=msgspec.structs.replace(origin, token_file=None, ca_file=None, options=options),
            origin_token=origin_token,
            origin_authority=origin.ca_file and Path(origin.ca_file).read_text(),
        )
