"""A TCP proxy in the test's event loop, whose answers slow to a trickle after so many bytes."""

import asyncio
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager, suppress

from weightline.net.channel import split_address

STEP_S = 0.05


@asynccontextmanager
async def trickling(
    address: str, after_bytes: int, bytes_per_s: int, connections: int = 1 << 30
) -> AsyncIterator[str]:
    """Gives the proxy's address. Bytes count over all connections, of which only so many are slowed."""
    passed, slowed, tasks = 0, set(), set()

    async def pass_on(reader: asyncio.StreamReader, writer: asyncio.StreamWriter, is_answer: bool) -> None:
        nonlocal passed
        with suppress(OSError):
            while True:
                if is_answer and passed >= after_bytes and len(slowed) < connections:
                    slowed.add(writer)
                data = await reader.read(round(bytes_per_s * STEP_S) if writer in slowed else 16384)
                if not data:
                    break
                passed += len(data) * is_answer
                writer.write(data)
                await writer.drain()
                await asyncio.sleep(STEP_S if writer in slowed else 0)
        writer.close()

    async def serve(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        theirs = await asyncio.open_connection(*split_address(address))
        tasks.add(asyncio.create_task(pass_on(reader, theirs[1], False)))
        tasks.add(asyncio.create_task(pass_on(theirs[0], writer, True)))

    server = await asyncio.start_server(serve, "127.0.0.1", 0)
    try:
        yield f"127.0.0.1:{server.sockets[0].getsockname()[1]}"
    finally:
        server.close()
        for task in tasks:
            task.cancel()
