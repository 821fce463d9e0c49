"""One team floods a site: `python -m` this with CLUSTER_FILE RECORD SITE SECONDS.

It has more calls open than a controller allows one caller. Its starts name no runtime that exists, so each
is committed as `refused`. One that got 429 is never sent again, so it must never come to light.
"""

import asyncio
import json
import resource
import secrets
import sys
import time
from collections import Counter
from contextlib import suppress
from pathlib import Path
from urllib.parse import urlsplit

from tests.support.faults.checks.history import UNDEFINED_RUNTIME
from tests.support.faults.record import Entry, Recorder

WRITERS, READERS = 1800, 600
READS = ("/v1/starts?state=live", "/v1/machines", "/v1/copies?site=all", "/v1/status")


class Flood:
    def __init__(self, cluster: Entry, seconds: float) -> None:
        self._cluster, self._until = cluster, time.monotonic() + seconds
        self.statuses: Counter[int] = Counter()
        self.ids: list[str] = []
        self.odd: list[Entry] = []

    async def keep_calling(self, number: int) -> None:
        """A write whose outcome is unknown is sent again until it is known, also after the flood."""
        body, is_unknown = None, False
        while is_unknown or time.monotonic() < self._until:
            url = urlsplit(self._cluster["api"][place := number % len(self._cluster["api"])])
            with suppress(OSError, EOFError):
                reader, writer = await asyncio.open_connection(url.hostname, url.port)
                while is_unknown or time.monotonic() < self._until:
                    if number < WRITERS and not is_unknown:
                        body = {"version": "m0:v1", "replicas": 1, "runtime": UNDEFINED_RUNTIME}
                        body |= {"key": secrets.token_hex(8), "anywhere": number % 10 == 0}
                    was_unknown, is_unknown, sent = is_unknown, bool(body), time.time()
                    writer.write(self._request(READS[number % len(READS)], body))
                    status, reply = await _answer(reader)
                    self.statuses[status] += 1
                    if time.time() - sent > 10 or status not in (200, 429, 503):
                        facts = {"place": place, "sent": sent, "at": time.time(), "status": status}
                        self.odd.append(facts | {"body": body, "reply": reply[:200].decode()})
                    if body and status == 200:
                        self.ids += (start["id"] for start in json.loads(reply)["items"])
                    is_unknown = bool(body) and (status == 503 or (was_unknown and status == 429))
                    if status != 200:
                        await asyncio.sleep(0.5)
                writer.close()
            await asyncio.sleep(1)

    def _request(self, read: str, body: Entry | None) -> bytes:
        line, text = ("POST /v1/starts", json.dumps(body)) if body else (f"GET {read}", "")
        return (
            f"{line} HTTP/1.1\r\nHost: lab\r\nAuthorization: Bearer {self._cluster['token']}\r\n"
            f"Content-Type: application/json\r\nContent-Length: {len(text)}\r\n\r\n{text}"
        ).encode()


async def _answer(reader: asyncio.StreamReader) -> tuple[int, bytes]:
    """Not through an HTTP library, which would be slower than the controllers."""
    head = (await reader.readuntil(b"\r\n\r\n")).lower()
    return int(head.split()[1]), await reader.readexactly(int(head.split(b"content-length:")[1].split()[0]))


async def main(cluster_file: str, record: str, site: str, seconds: str) -> None:
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    flood, began = Flood(json.loads(Path(cluster_file).read_text()), float(seconds)), time.time()
    await asyncio.gather(*map(flood.keep_calling, range(WRITERS + READERS)))
    facts = {"statuses": flood.statuses, "ids": flood.ids, "odd": flood.odd}
    Recorder(Path(record) / f"flood-{site}.jsonl").note("flooded", flooded=site, began=began, **facts)


if __name__ == "__main__":
    asyncio.run(main(*sys.argv[1:]))
