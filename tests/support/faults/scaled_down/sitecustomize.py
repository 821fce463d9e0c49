"""On PYTHONPATH, this scales down sizes that have no setting, so that a run's small models reach them."""

import json
import os
import random
import sys
import time


def shrink_quota(quota_bytes: int) -> None:
    from weightline.etcd.supervisor.upkeep import Limits

    _, *other_defaults = Limits.__init__.__defaults__
    Limits.__init__.__defaults__ = (quota_bytes, *other_defaults)


def pin_early() -> None:
    """Any disk counts as behind, and half of the flushes last long enough for a server to start."""
    from weightline.agent.store import filling, flushing

    def run(flush: flushing.Flush, run=flushing.Flush.run) -> None:
        until = time.monotonic() + random.choice([0, random.uniform(0.2, 1.5)])
        while time.monotonic() < until and not flush.cancelled:
            time.sleep(0.02)
        run(flush)

    filling.EARLY_PIN_BACKLOG, flushing.Flush.run = (0, 0), run


def map_small_files() -> None:
    """Most shards can then be pinned on proof that they stayed in memory, and the smallest are read again."""
    from weightline.policy.agent import disk_usage

    disk_usage.MIN_MAPPED_BYTES = 400_000


def lengthen_runs(record: str) -> None:
    """Half of the time, a stripe takes several chunks in one step, as on a fast link. Those are noted."""
    from weightline.transfer import link, mover

    def run_bytes(inbound: link.Inbound, bytes_per_s: float, run_bytes=link.Inbound.run_bytes) -> int:
        return max(run_bytes(inbound, bytes_per_s), random.choice([0, 512 * 1024]))

    def collect(it: mover.Mover, run_bytes: int, collect=mover.Mover.collect):
        tally = collect(it, run_bytes)
        if any(intake.flow for intake in it._intakes) and tally.kept.count(True) > 1:
            os.write(log, json.dumps({"kind": "long_run", "at": 0}).encode() + b"\n")
        return tally

    log = os.open(f"{record}/runs.jsonl", os.O_WRONLY | os.O_APPEND | os.O_CREAT, 0o644)
    link.Inbound.run_bytes, mover.Mover.collect = run_bytes, collect


roles = {argument.removeprefix("weightline.") for argument in sys.orig_argv[:4]}
if "controller" in roles and "FAULT_QUOTA_BYTES" in os.environ:
    shrink_quota(int(os.environ["FAULT_QUOTA_BYTES"]))
if "agent" in roles and "FAULT_RECORD" in os.environ:
    pin_early()
    map_small_files()
    lengthen_runs(os.environ["FAULT_RECORD"])
