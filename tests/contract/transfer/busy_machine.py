"""A transfer service in a process of its own: it serves one version, and fetches it once for each plan."""

import asyncio
import sys
from pathlib import Path

import msgspec

from weightline.common.config import AgentConfig
from weightline.net.network import HOST_NETWORK
from weightline.records.manifests import Manifest
from weightline.records.plans import FetchPlan
from weightline.transfer.origin_reader import start_origin_client
from weightline.transfer.service import Transfers


async def main(config: AgentConfig, manifest: Manifest, plans: list[FetchPlan]) -> None:
    transfers, [file] = Transfers(config, HOST_NETWORK), manifest.files
    transfers.offer(file, [f"{config.dir}/{file.digest}"], bytes)
    await transfers.start()
    print("serving", flush=True)
    await asyncio.to_thread(input)
    fetches = [
        transfers.fetch(manifest, {file.digest: Path(config.dir, str(number))}, plan, True)
        for number, plan in enumerate(plans)
    ]
    await asyncio.gather(*(fetch.wait() for fetch in fetches))
    print(Path("/proc/self/status").read_text().partition("VmHWM:")[2].split()[0], flush=True)


if __name__ == "__main__":
    start_origin_client()
    asyncio.run(main(*msgspec.json.decode(sys.argv[1], type=tuple[AgentConfig, Manifest, list[FetchPlan]])))
