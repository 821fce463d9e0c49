"""`Client.unanswered` says that no site is missing from a list that lacks a cut-off site."""

import asyncio
from concurrent.futures import ThreadPoolExecutor

from kit import CONTROL, Lab, run


async def from_asyncio(everywhere):
    """Both calls run on one and the same thread."""
    asyncio.get_running_loop().set_default_executor(ThreadPoolExecutor(1))
    await asyncio.to_thread(everywhere.endpoints)
    return await asyncio.to_thread(lambda: everywhere.unanswered)


def main():
    with Lab("--sites", 2, "--machines", 1, "--controllers", 1) as lab:
        lab.publish("m:v1")
        for site in ("s0", "s1"):
            lab.ok(
                "scale", "chat", "--version", "m:v1", "-n", 1, "--runtime", "web", "--site", site, "--wait"
            )
        client = lab.client()
        everywhere = client.at("all")
        lab.fault("cut", "site:s1")
        told = {} if CONTROL else {"through asyncio.to_thread": asyncio.run(from_asyncio(everywhere))}
        listed = everywhere.endpoints()
        assert [each.site for each in listed] == ["s0"], listed
        told["at once"] = everywhere.unanswered
        if not CONTROL:
            client.start("m:v1")
            told["after a start"] = everywhere.unanswered
        return set(told.values()) != {
            ("s1",)
        }, f"the list of all sites lacks s1, and `unanswered` says {told}"


run(main)
