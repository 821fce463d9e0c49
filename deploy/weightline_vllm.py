"""Runs `vllm serve` so that it starts up before its weights come, and takes adapters and new weights later.

Copy it to /opt/vllm. runtimes.toml shows its use: `serve OPTION...` is the server, and `load`, `attach` and
`detach` are its hooks. Those reach it through a socket in its scratch folder, so no client can call them.

vLLM's own routes do not suffice. Unloading an adapter only forgets its name, while requests in flight may
read its files again. Reloading keeps the old tokenizer, configuration and prefix cache, and only warns if a
tensor is missing.
"""

import json
import os
import socket
import sys
from pathlib import Path

SCRATCH = Path(os.environ["WEIGHTLINE_SCRATCH_DIR"])
HOOKS = str(SCRATCH / "hooks")
MODEL = SCRATCH / "model"
"""A link to the copy. vLLM keys compiled code by this path and the configuration, so releases share it."""
DRAIN_S = 45
"""Requests in flight get this long before a detach or a reload ends them. Keep it below `stop_grace`."""
NOT_READ = (".safetensors", ".index.json", ".md", ".pt", ".pth", "trainer_state.json", "training_args.bin")
"""The endings of the files that may differ in a release that is reloaded."""
DONE = b"done"
listener = None


def call_hook(words: list[str]) -> None:
    with socket.socket(socket.AF_UNIX) as server:
        server.connect(HOOKS)
        server.sendall(json.dumps(words).encode() + b"\n")
        if (answer := server.makefile("rb").read()) != DONE:
            sys.exit(answer.decode() or "the server has ended")


def serve(options: list[str]) -> None:
    global listener
    import vllm.entrypoints.cli.serve  # noqa: F401
    from vllm.entrypoints.cli.main import main

    mend_cpu_adapters()
    (listener := socket.socket(socket.AF_UNIX)).bind(HOOKS)
    listener.listen()
    host, port = (options[options.index(name) + 1] for name in ("--host", "--port"))
    family = socket.AF_INET6 if ":" in host else socket.AF_INET
    # The open port tells the agent that `on_load` may come. After that it waits for vLLM's own /health.
    with socket.create_server((host, int(port)), family=family), listener.accept()[0] as hook:
        _, _, folder = json.loads(hook.makefile().readline())
        point_at(folder)
        hook.sendall(DONE)
    own = "--middleware", "__main__.Hooks", "--worker-extension-cls", "__main__.Reloading"
    sys.argv = ["vllm", "serve", str(MODEL), *own, *options]
    main()


def point_at(folder: str) -> None:
    (link := SCRATCH / "next").symlink_to(folder)
    link.replace(MODEL)


def outline(folder: Path) -> dict[str, object]:
    """What a reload cannot change: each tensor's type and shape, and the bytes of the other files."""
    found = {}
    for path in filter(Path.is_file, folder.resolve().rglob("*")):
        if path.suffix == ".safetensors":
            with path.open("rb") as file:
                header = json.loads(file.read(int.from_bytes(file.read(8), "little")))
            header.pop("__metadata__", None)
            found |= {name: (tensor["dtype"], tensor["shape"]) for name, tensor in header.items()}
        elif not path.name.endswith(NOT_READ):
            import hashlib

            with path.open("rb") as file:
                found[str(path.relative_to(folder.resolve()))] = hashlib.file_digest(file, "sha256").digest()
    return found


class Hooks:
    """A middleware, by which it learns of vLLM's state and of the requests in flight."""

    def __init__(self, app) -> None:
        self.app = app
        self.bodies = {}

    async def __call__(self, scope, receive, send) -> None:
        if scope["type"] == "lifespan":
            self.state = scope["app"].state
            self.server = await asyncio.start_unix_server(self.answer, sock=listener)
        pieces = self.bodies[task := asyncio.current_task()] = []

        async def receive_and_keep():
            pieces.append((message := await receive()).get("body", b""))
            return message

        try:
            await self.app(scope, receive_and_keep, send)
        finally:
            del self.bodies[task]

    async def answer(self, reader, writer) -> None:
        hook, *arguments = json.loads(await reader.readline())
        try:
            await {"load": self.load, "attach": self.attach, "detach": self.detach}[hook](*arguments)
            writer.write(DONE)
        except Exception as error:
            writer.write(f"{type(error).__name__}: {error}".encode())
        writer.close()

    async def load(self, version: str, folder: str) -> None:
        old, new = await asyncio.to_thread(lambda: (outline(MODEL), outline(Path(folder))))
        if changed := sorted(name for name in {*old, *new} if old.get(name) != new.get(name)):
            raise ValueError(f"{version} changes {', '.join(changed[:3])}, so it needs a restart")
        engine = self.state.engine_client
        await self.drain([task for task, pieces in self.bodies.items() if any(pieces)])
        await engine.pause_generation(mode="abort", clear_cache=True)
        point_at(folder)
        await engine.collective_rpc("reload_and_repack")
        self.state.openai_serving_models.base_model_paths[-1].name = version
        await engine.resume_generation()

    async def attach(self, name: str, folder: str) -> None:
        from vllm.entrypoints.serve.lora.protocol import LoadLoRAAdapterRequest

        request = LoadLoRAAdapterRequest(lora_name=name, lora_path=folder)
        if not isinstance(outcome := await self.state.openai_serving_models.load_lora_adapter(request), str):
            raise ValueError(outcome.error.message)

    async def detach(self, name: str) -> None:
        adapter = self.state.openai_serving_models.lora_requests.pop(name)
        await self.drain([task for task, pieces in self.bodies.items() if model_in(pieces) == name])
        await self.state.engine_client.remove_lora(adapter.lora_int_id)

    async def drain(self, requests: list) -> None:
        if requests:
            for late in (await asyncio.wait(requests, timeout=DRAIN_S))[1]:
                late.cancel()
            await asyncio.wait(requests)


class Reloading:
    def reload_and_repack(self) -> None:
        """On a CPU, a head that is tied to the embeddings would keep its packed copy of the old ones."""
        from vllm.model_executor.layers.vocab_parallel_embedding import ParallelLMHead

        self.reload_weights()
        for layer in self.get_model().modules():
            if isinstance(layer, ParallelLMHead) and hasattr(layer, "cpu_linear"):
                layer.quant_method.process_weights_after_loading(layer)


def model_in(pieces: list[bytes]) -> object:
    try:
        return json.loads(b"".join(pieces))["model"]
    except (ValueError, LookupError, TypeError):
        return None


def mend_cpu_adapters() -> None:
    """On a CPU, vLLM applies the last slot's adapter to a request that has none, if its batch is mixed."""
    from vllm.lora.ops import torch_ops

    def shrink(inputs, weights, output, slots, scaling=1.0, original=torch_ops.bgmv_shrink) -> None:
        original(inputs, weights, output, slots, scaling)
        output.masked_fill_(slots[:, None] < 0, 0)

    torch_ops.bgmv_shrink = torch_ops.lora_ops.bgmv_shrink = shrink


if __name__ == "__mp_main__":  # A worker that was spawned.
    mend_cpu_adapters()
elif __name__ == "__main__":
    if sys.argv[1] == "serve":
        import asyncio  # It would double the time of a hook.

        serve(sys.argv[2:])
    else:
        call_hook(sys.argv[1:])
