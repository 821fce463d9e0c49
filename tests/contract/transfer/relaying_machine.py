"""A transfer service of this release or the last, as a process that fetches and serves one version."""

import asyncio
import sys
from pathlib import Path

import msgspec

import weightline
from weightline.common.config import AgentConfig
from weightline.net.network import HOST_NETWORK
from weightline.records.manifests import Manifest
from weightline.records.plans import FetchPlan
from weightline.transfer.codec import FloatCodec
from weightline.transfer.service import Transfers


async def main(config: AgentConfig, manifest: Manifest, plan: FetchPlan) -> None:
    transfers = Transfers(config, HOST_NETWORK, FloatCodec())
    await transfers.start()
    targets = {file.digest: Path(config.dir, file.digest) for file in manifest.files}
    transfers.fetch(manifest, targets, plan, True)
    print(weightline.__file__, flush=True)
    await asyncio.to_thread(sys.stdin.read)


if __name__ == "__main__":
    asyncio.run(main(*msgspec.json.decode(sys.argv[1], type=tuple[AgentConfig, Manifest, FetchPlan])))
