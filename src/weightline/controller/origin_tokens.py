"""Gives each machine a read token of its own for the own origin, and revokes it with the machine."""

import asyncio
from contextlib import suppress

from weightline.common.config import OriginAccess
from weightline.net.pki.tokens import tokens_in
from weightline.origin.bucket import Bucket, Gone
from weightline.origin.errors import Unauthorized
from weightline.origin.machine_tokens import REVOKED, machine_token, revocation_key
from weightline.origin.tasks import SharedCalls, in_parallel
from weightline.policy.state import Transition
from weightline.records.machines import Enrolment
from weightline.records.reasons import Code, WeightlineError

ASK_S = 2.0
RETRY_S = 1.0
COMPARE_EVERY_S = 60.0
"""The origin's folder may have been put back from a backup that lacks a revocation."""


class OriginTokens:
    """Every controller has one. It does nothing for object storage, which has credentials of its own."""

    def __init__(self, agents_access: OriginAccess | None, bucket: Bucket) -> None:
        self._access = agents_access
        self._bucket = bucket
        self._revoked: set[str] = set()
        self._told: set[str] = set()
        self._changed = asyncio.Event()
        self._problem = ""
        self._origin_is_old: bool | None = None
        """Whether it takes only standing tokens, as releases before 0.5.0 do. None until it has answered."""
        self._taken_by_old: str | None = None
        """The only standing token that is handed out: the last that such an origin was seen to take."""
        self._shared_look = SharedCalls(self._look_at_origin)

    async def token_for(self, credential: str) -> str | None:
        if self._access is None or self._access.token_file is None:
            return None
        standing = _standing_token(self._access.token_file)
        if self._origin_is_old is not False:
            await self._shared_look(standing)
        return standing if standing == self._taken_by_old else machine_token(standing, credential)

    def catalog_changed(self, transitions: list[Transition]) -> None:
        for _, record in transitions:
            if isinstance(record, Enrolment) and not self._revoked.issuperset(record.revoked):
                self._revoked.update(record.revoked)
                self._changed.set()

    def notices(self) -> list[str]:
        notices = []
        for access in (self._access, self._bucket.access):
            try:
                if access and access.token_file:
                    _standing_token(access.token_file)
            except WeightlineError as error:
                notices.append(str(error))
        if self._origin_is_old:
            notices.append(
                "the origin runs a release that knows only one read token for all machines, which a "
                "forgotten machine keeps; upgrade it, and then rotate that token"
            )
        if self._problem and self._revoked - self._told:
            notices.append(f"forgotten machines may still read the origin until it is told: {self._problem}")
        return notices

    async def run(self) -> None:
        while self._access and self._access.token_file:
            if self._origin_is_old is not False:
                # Ahead of need, since the origin may be away when an agent renews its token.
                with suppress(WeightlineError):
                    await self._shared_look(_standing_token(self._access.token_file))
            with suppress(TimeoutError):
                is_due = self._problem or self._origin_is_old is None
                await asyncio.wait_for(self._changed.wait(), RETRY_S if is_due else COMPARE_EVERY_S)
            self._changed.clear()
            try:
                await self._tell_origin()
                self._problem = ""
            except Exception as error:  # Nothing that the origin answers may stop the controller.
                self._problem = str(error) or repr(error)

    async def _tell_origin(self) -> None:
        if revoked := set(self._revoked):
            missing = set(map(revocation_key, revoked)) - (await self._bucket.sizes(REVOKED)).keys()
            await in_parallel(lambda key: self._bucket.put(key, b""), missing)
            self._told = revoked

    async def _look_at_origin(self, standing: str) -> None:
        with suppress(TimeoutError, WeightlineError):
            async with asyncio.timeout(ASK_S):
                if await self._is_accepted(standing):
                    self._origin_is_old = not await self._is_accepted(machine_token(standing, "probe"))
                    self._taken_by_old = standing if self._origin_is_old else None

    async def _is_accepted(self, token: str) -> bool:
        assert self._access is not None
        try:
            with suppress(Gone):
                await Bucket(self._access, token=token).head(REVOKED)
        except Unauthorized:
            return False
        return True


def _standing_token(path: str) -> str:
    try:
        if tokens := tokens_in(path):
            return tokens[0]
    except OSError as error:
        raise WeightlineError(Code.BAD_CONFIG, f"cannot read {path}: {error.strerror}") from None
    message = f"{path} holds no token, which is a line of one word of 16 or more characters"
    raise WeightlineError(Code.BAD_CONFIG, message)
