"""Handing out tokens with which machines enrol."""

from pathlib import Path

from weightline.controller.api.context import Api
from weightline.controller.api.routes import Lane, Routes
from weightline.net.pki.authority import Authority
from weightline.protocol.enrolment import expiring_join_token
from weightline.records.joining import JoinToken, JoinTokenBody
from weightline.records.reasons import Code, WeightlineError

routes = Routes()


@routes("POST /v1/join-tokens", "admin", Lane.READ)
async def make_join_token(api: Api, body: JoinTokenBody) -> JoinToken:
    """Make a token with which machines can enrol for a time. Nothing is stored, so make as many as needed."""
    config = api.core.config
    standing = api.core.tokens.standing_join_tokens()
    if config.authority is None or not standing:
        raise WeightlineError(
            Code.CONFLICT, f"{config.name} enrols nobody; it needs `authority`, and `join` in tokens.toml"
        )
    expires_at = int(api.core.now() + body.valid_s)
    authority = Authority(Path(config.authority)).pem.decode()
    return JoinToken(expiring_join_token(authority, standing[-1], expires_at), expires_at)
