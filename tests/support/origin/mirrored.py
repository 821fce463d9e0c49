"""Further stand-in stores that take the origin's tokens."""

from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from pathlib import Path

from tests.support.origin.stand_in import StandInOrigin, origin_in_loop


@asynccontextmanager
async def mirror_of(origin: StandInOrigin, folder: Path) -> AsyncIterator[StandInOrigin]:
    tokens = {"tokens_file": origin.config.tokens_file, "read_token_file": origin.config.read_token_file}
    async with origin_in_loop(folder, **tokens) as mirror:
        mirror.admin_token = origin.admin_token
        yield mirror
