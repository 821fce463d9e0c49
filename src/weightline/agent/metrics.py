"""The agent's /metrics. It names no version and no start, so it needs no token."""

import asyncio
from collections import Counter
from collections.abc import Callable, Iterator
from contextlib import closing, suppress
from typing import TYPE_CHECKING

from weightline.common.waiting import within
from weightline.net.channel import split_address
from weightline.net.listening import listening_socket
from weightline.policy.agent import AgentState
from weightline.records.custody import CustodyReport
from weightline.records.reports import Phase
from weightline.transfer.service import Transfers

if TYPE_CHECKING:
    import prometheus_client

Sample = tuple[str, str, float | dict[str, float]]
"""A name, its meaning, and a value or values by phase. A name that ends in _total is a counter."""


def samples(state: AgentState, transfers: Transfers, connected: bool) -> Iterator[Sample]:
    phases = Counter(hold.phase for _, hold in state.holdings.starts())
    work = Counter(work.phase for work in (*state.store.work(), *state.verifier.work()))
    yield "connected", "Whether a controller has accepted this agent", connected
    yield "disk_cap_bytes", "The cap on the agent's directory", state.settings.disk_cap_bytes
    yield "disk_used_bytes", "Held or reserved by the store", state.store.usage.taken_bytes
    yield "disk_slow", "Whether small disk operations have lately been slow", state.store.health.slow
    yield "copies", "Whole, verified copies", len(state.store.listed_copies())
    yield "memory_cap_bytes", "The most of the page cache that is counted on", state.memory.capacity_bytes
    yield "memory_used_bytes", "Verified files that are kept in the page cache", state.memory.used_bytes
    locked_bytes = sum(file.entry.bytes for file in state.memory.locks.files())
    yield "memory_locked_bytes", "Locked until the disk beneath them has been read", locked_bytes
    yield "starts", "Starts on this machine", {phase: phases[phase] for phase in Phase}
    yield (
        "copy_work",
        "Fetches, re-reads, and the reads that custody is waiting for",
        {p: work[p] for p in (Phase.WAITING, Phase.FETCHING, Phase.VERIFYING)}
        | {"custody": state.custodian.reads_due + len(state.store.last_copies.spare())},
    )
    reserve = state.store.reserve
    yield "custody_copies", "Copies that the fleet relies on", len(state.store.leases.custody)
    yield (
        "room_ready",
        "Whether a fetch would begin at once, since the reserve is there",
        CustodyReport(ready_bytes=reserve.ready_bytes, reserve_bytes=reserve.bytes).can_begin(),
    )
    yield "fetched_bytes_total", "Received from peers and the origin", transfers.fetched_bytes
    yield "wire_bytes_total", "What the fetched bytes took on the link", state.wire_bytes
    context = transfers.context
    yield "proof_bytes_total", "Read at the origin before last copies go", context.origin_reader.proof_bytes
    yield "rebuilt_bytes_total", "Made from a base and deltas, and found right", context.rebuilt_bytes
    yield "unrebuilt_bytes_total", "What a rebuild got wrong, and left to a fetch", context.unrebuilt_bytes
    yield "written_bytes_total", "Of copies and deltas, written to the disk", state.store.written_bytes
    yield "in_memory_bytes", "Of the copies in `memory_dir`", state.store.usage.memory_bytes
    yield "evictions_total", "Copies given up for space", state.store.evictor.count
    yield "damaged_files_total", "Files that no longer matched their checksum", state.store.damaged_files
    yield "reread_bytes_total", "Hashed again after the fetch", state.verifier.read_bytes
    yield "reread_bytes_per_second", "The speed of recent re-reads", state.verifier.read_bytes_per_s


async def serve(address: str, sample: Callable[[], list[Sample]]) -> asyncio.Server:
    async def answer(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        with closing(writer), suppress(OSError, EOFError, asyncio.LimitOverrunError):
            request = await within(reader.readuntil(b"\r\n\r\n"), 10)
            if request.startswith((b"GET /metrics ", b"GET /metrics?")):
                status, body = b"200 OK", render(sample())
            else:
                status, body = b"404 Not Found", b"An agent serves only GET /metrics.\n"
            head = b"HTTP/1.1 %s\r\nContent-Type: text/plain; version=0.0.4\r\nContent-Length: %d\r\n"
            writer.write(head % (status, len(body)) + b"Connection: close\r\n\r\n" + body)

    # Asked to bind an address itself, uvloop starts four threads and keeps them for ever.
    return await asyncio.start_server(answer, sock=listening_socket(*split_address(address)))


def metric_of(sample: Sample) -> "prometheus_client.Counter | prometheus_client.Gauge":
    """It has the sample's name, type and labels, but no value yet."""
    # Imported on the first scrape, since it would slow every agent's start.
    from prometheus_client import Counter, Gauge

    name, meaning, value = sample
    kind = Counter if name.endswith("_total") else Gauge
    labels = ["phase"] if isinstance(value, dict) else []
    return kind(f"weightline_agent_{name}", meaning, labels, registry=None)


def render(found: list[Sample]) -> bytes:
    from prometheus_client import CollectorRegistry, ProcessCollector, generate_latest

    registry = CollectorRegistry()
    ProcessCollector(registry=registry)
    for name, meaning, value in found:
        registry.register(metric := metric_of((name, meaning, value)))
        if isinstance(value, dict):
            for phase, count in value.items():
                metric.labels(phase).inc(count)
        else:
            metric.inc(value)
    return generate_latest(registry)
