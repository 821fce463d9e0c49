"""While the shipped script reloads vLLM, no request gets as far as the check of its model's name."""

import asyncio
import importlib.util
from pathlib import Path
from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest

from tests.support.paths import REPOSITORY


class Server:
    """The script's middleware around a stand-in for vLLM. A request is answered with the name that it saw."""

    def __init__(self, scratch: Path) -> None:
        spec = importlib.util.spec_from_file_location("script", REPOSITORY / "deploy/weightline_vllm.py")
        spec.loader.exec_module(script := importlib.util.module_from_spec(spec))
        script.asyncio = asyncio
        (model := scratch / "copy").mkdir()
        script.point_at(str(model))
        self.folder, self.model = str(model), SimpleNamespace(name="m:1")
        self.steps, self.missed = asyncio.Queue(), asyncio.Queue()
        self.may_answer = asyncio.Event()
        self.hooks = script.Hooks(self._serve)
        self.hooks.state = SimpleNamespace(
            engine_client=AsyncMock(collective_rpc=self._ask_workers),
            openai_serving_models=SimpleNamespace(lora_requests={}, base_model_paths=[self.model]),
        )

    async def _ask_workers(self, method: str) -> list:
        self.steps.put_nowait(method)
        return [await self.missed.get() if method == "reload_and_list_missed" else None]

    async def _serve(self, scope, receive, send) -> None:
        await receive()
        name = self.model.name
        await self.may_answer.wait()
        await send({"status": name})

    async def ask(self, method: str = "POST") -> asyncio.Task:
        """Returns once the request has come as far as it can."""

        async def call() -> object:
            send = AsyncMock()
            await self.hooks(
                {"type": "http", "method": method}, AsyncMock(return_value={"body": b"{}"}), send
            )
            return send.call_args_list[0].args[0]["status"]

        task = asyncio.create_task(call())
        await asyncio.sleep(0)
        return task


@pytest.mark.parametrize(("missed", "answer"), [([], "m:2"), (["lm_head"], 503)])
async def test_requests_that_come_during_a_reload_wait_for_its_end(tmp_path, monkeypatch, missed, answer):
    monkeypatch.setenv("WEIGHTLINE_SCRATCH_DIR", str(tmp_path))
    server = Server(tmp_path)
    early = await server.ask()
    reload = asyncio.create_task(server.hooks.load("m:2", server.folder))
    assert await server.steps.get() == "hindrance_to_reload"
    in_the_drain = await server.ask()
    server.may_answer.set()
    assert await server.steps.get() == "reload_and_list_missed"
    in_the_pause = await server.ask()
    assert await (await server.ask("GET")) == "m:1", "health checks go on"
    server.missed.put_nowait(missed)
    await asyncio.gather(reload, return_exceptions=True)
    assert [await each for each in (early, in_the_drain, in_the_pause)] == ["m:1", answer, answer]
