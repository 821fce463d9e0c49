"""A purge frees an origin whose disk is full."""

import subprocess
import sys

from tests.support.agent.confined import needs_root
from tests.support.paths import REPOSITORY

STORY = """
import asyncio, subprocess, sys
from pathlib import Path
from tests.support.origin.stand_in import noise, origin_in_loop, save, write_folder

async def main(disk):
    async with origin_in_loop(disk) as origin:
        writer = origin.writer()
        saved = await save(writer, "m:1", write_folder(disk / "m", {"w": noise(1_000_000, 1)}))
        subprocess.run(f"cat /dev/zero > {disk}/ballast", shell=True)
        await writer.bucket.put("v1/catalogs/c/list.json", b"what a restore must not undo")
        assert await writer.purge(saved, []) == 1_000_000

asyncio.run(main(Path(sys.argv[1])))
"""


@needs_root
def test_there_is_room_for_the_records_that_come_before_it(tmp_path):
    script = 'mount -t tmpfs -o size=12m origin "$2" && exec "$0" -c "$1" "$2"'
    words = ["unshare", "--mount", "sh", "-c", script, sys.executable, STORY, tmp_path]
    result = subprocess.run(words, cwd=REPOSITORY, capture_output=True, text=True, timeout=200)
    assert result.returncode == 0, result.stderr
