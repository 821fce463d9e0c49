"""Mooncake's transfer engine and NIXL, over TCP on loopback. Neither encrypts, hashes or writes a file.

Each offers some memory, describes it for the other end, and reads ranges of the other end's into its own.
Install `mooncake-transfer-engine-non-cuda`, which needs libibverbs, or `nixl-cu12`.
"""

import ctypes
import mmap
import os
import time
import uuid


def address_of(memory: mmap.mmap) -> int:
    return ctypes.addressof(ctypes.c_char.from_buffer(memory))


class Mooncake:
    def __init__(self, memory: mmap.mmap) -> None:
        os.environ.update(MC_FORCE_TCP="1", MC_TCP_ENABLE_CONNECTION_POOL="1", MC_LOG_LEVEL="ERROR")
        from mooncake.engine import TransferEngine

        self._engine, self._start = TransferEngine(), address_of(memory)
        assert not self._engine.initialize("127.0.0.1", "P2PHANDSHAKE", "tcp", "")
        assert not self._engine.register_memory(self._start, len(memory))
        self.description = f"127.0.0.1:{self._engine.get_rpc_port()}", self._start

    def meet(self, description: tuple[str, int]) -> None:
        self._other, self._other_start = description

    def read(self, offset: int, size: int) -> None:
        assert not self._engine.transfer_sync_read(
            self._other, self._start + offset, self._other_start + offset, size
        )


class Nixl:
    def __init__(self, memory: mmap.mmap) -> None:
        os.environ.update(UCX_TLS="tcp", UCX_NET_DEVICES="lo", NIXL_LOG_LEVEL="ERROR")
        os.environ.update(UCX_TCP_TX_SEG_SIZE="1m", UCX_TCP_RX_SEG_SIZE="1m")
        from nixl_cu12._api import nixl_agent, nixl_agent_config

        self._agent, self._start = (
            nixl_agent(uuid.uuid4().hex, nixl_agent_config(backends=["UCX"])),
            address_of(memory),
        )
        self._agent.register_memory([(self._start, len(memory), 0, "")], "DRAM")
        self.description = self._agent.get_agent_metadata(), self._start

    def meet(self, description: tuple[bytes, int]) -> None:
        self._other, self._other_start = self._agent.add_remote_agent(description[0]), description[1]

    def read(self, offset: int, size: int) -> None:
        agent, starts = self._agent, (self._start, self._other_start)
        ranges = (agent.get_xfer_descs([(start + offset, size, 0)], "DRAM") for start in starts)
        state = agent.transfer(transfer := agent.initialize_xfer("READ", *ranges, self._other))
        while state == "PROC":
            time.sleep(0.0003)
            state = agent.check_xfer_state(transfer)
        assert state == "DONE"
        transfer.release()
