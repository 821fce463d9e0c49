"""However servers come, go and write, their logs' blocks stay within the budget."""

from pathlib import Path
from random import Random

import pytest
from msgspec import json

from weightline.agent.launcher.keeper import BoundedLog
from weightline.agent.launcher.keeper_record import EXIT
from weightline.agent.launcher.server_logs import ServerLogs
from weightline.records.reasons import Code, Reason


@pytest.mark.parametrize("budget_bytes", [0, 62_500, 1_000_000])
async def test_logs_keep_to_their_budget_in_whole_blocks(tmp_path, budget_bytes):
    rng, allowed, live = Random(budget_bytes), {}, {}
    logs = ServerLogs(tmp_path, budget_bytes, {})
    for step in range(1500):
        if rng.random() < 0.2:
            name = f"s{step:04}"
            allowed[name] = logs.admit(name)
            for path in logs.stale_files:
                Path(path).unlink(missing_ok=True)
            live[name] = BoundedLog(logs.files(name), allowed[name])
        elif live and rng.random() < 0.2:
            del live[name := rng.choice(list(live))]
            Path(f"{logs.files(name)}{EXIT}3").touch()
            await logs.retire(name)
            assert "status 3" in logs._marked_exit(name, logs._paths_by_start()[name]).message
        elif live:
            live[name := rng.choice(list(live))].write(b"x" * rng.choice([10, 3000, 60_000]) + b"end")
            assert await logs.read(name, 3) == ("end" if allowed[name] else "")
        if rng.random() < 0.02:
            logs = ServerLogs(tmp_path, budget_bytes, {name: allowed[name] for name in live})
        assert sum(-(-path.stat().st_size // 4096) * 4096 for path in tmp_path.iterdir()) <= budget_bytes


async def test_reasons_for_stops_take_the_room_of_older_logs_and_a_torn_one_is_ignored(tmp_path):
    budget_bytes, reason = 20 * 4096, Reason(Code.NOT_READY, "its health checks failed")
    logs = ServerLogs(tmp_path, budget_bytes, {})
    for name in (f"s{number:02}" for number in range(30)):
        log = BoundedLog(logs.files(name), logs.admit(name))
        for path in logs.stale_files:
            Path(path).unlink(missing_ok=True)
        for _ in range(4):
            log.write(b"x" * 4096)
        await logs.keep_reason(name, json.encode(reason))
        assert sum(-(-path.stat().st_size // 4096) * 4096 for path in tmp_path.iterdir()) <= budget_bytes
        await logs.retire(name)
    for torn in (b"", json.encode(reason).replace(b"health", b"\xff")):
        (tmp_path / "s28.reason").write_bytes(torn)
        ended = ServerLogs(tmp_path, budget_bytes, {}).earlier_exits
        assert (ended["s29"], ended.get("s28")) == (reason, None)
