"""Runs `vllm serve` with a health check that reaches its engine, and with hooks for adapters and new weights.

Copy it to /opt/vllm. runtimes.toml shows its use. `plain` and `member` take the arguments of `vllm serve`.
`serve OPTION...` starts up before its weights come, and `load`, `attach` and `detach` are its hooks. Those
reach it through a socket in its scratch folder, so no client can call them.

vLLM's own routes do not suffice. Unloading an adapter only forgets its name, while requests in flight may
read its files again. Reloading keeps the old tokenizer, configuration and prefix cache, and only warns if a
tensor is missing. Both report success for tensors that they leave out, so the hooks check what was loaded.
"""

import json
import os
import socket
import sys
import time
from pathlib import Path

SCRATCH = Path(os.environ["WEIGHTLINE_SCRATCH_DIR"])
HOOKS = str(SCRATCH / "hooks")
MODEL = SCRATCH / "model"
"""A link to the copy. vLLM keys compiled code by this path and the configuration, so releases share it."""
DRAIN_S = 45
"""Requests in flight get this long before a detach or a reload ends them. Keep it below `stop_grace`."""
NOT_READ = (
    r"(original|checkpoint-\d+|global_step\d+)/.*|.*\.md|[^/]*\.safetensors\.index\.json"
    r"|(optimizer|scheduler|scaler|rng_state|trainer_state|training_args)[^/]*"
)
"""The files beside the weights that may differ in a release that is reloaded."""
STILL_S, LONGEST_STEP_S = 4, 300
"""An engine is hung if it answers nothing for so long: while its processes rest, and while they work."""
DONE = b"done"
listener = None


def call_hook(words: list[str]) -> None:
    with socket.socket(socket.AF_UNIX) as server:
        server.connect(HOOKS)
        server.sendall(json.dumps(words).encode() + b"\n")
        if (answer := server.makefile("rb").read()) != DONE:
            sys.exit(answer.decode() or "the server has ended")


def plain(arguments: list[str]) -> None:
    from vllm.entrypoints.cli.main import main

    sys.argv = ["vllm", "serve", *arguments, "--middleware", "__main__.Health"]
    main()


def member(arguments: list[str]) -> None:
    """Gloo would go by the machine's name, to which Debian gives a loopback address."""
    hosts, rank = os.environ["WEIGHTLINE_HOSTS"].split(","), int(os.environ["WEIGHTLINE_RANK"])
    os.environ["VLLM_HOST_IP"], interface = own_address(hosts[rank], hosts[rank - 1])
    os.environ.setdefault("GLOO_SOCKET_IFNAME", interface)
    os.environ.setdefault("NCCL_SOCKET_IFNAME", f"={interface}")
    plain([*arguments, "--headless"] if rank else arguments)


def own_address(host: str, peer: str) -> tuple[str, str]:
    """With its interface. It is the agent's, or else the one that leads to the peer, as behind NAT."""
    import psutil

    interfaces = {each.address: name for name, found in psutil.net_if_addrs().items() for each in found}
    for *_, (address, *_) in sorted(socket.getaddrinfo(host, 1)):
        if interfaces.get(address, "lo") != "lo":
            return address, interfaces[address]
    family, *_, target = min(socket.getaddrinfo(peer, 1))
    with socket.socket(family, socket.SOCK_DGRAM) as route:
        route.connect(target)  # This sends nothing.
        return (address := route.getsockname()[0]), interfaces[address]


def serve(options: list[str]) -> None:
    global listener
    import vllm.entrypoints.cli.main
    import vllm.entrypoints.cli.serve  # noqa: F401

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
    own = "--middleware", "__main__.Hooks", "--worker-extension-cls", "__main__.Proving"
    plain([str(MODEL), *own, *options])


def point_at(folder: str) -> None:
    (link := SCRATCH / "next").symlink_to(folder)
    link.replace(MODEL)


def weights_in(folder: Path) -> set[Path]:
    """The files that a reload reads. vLLM reads others, such as an embedder's Dense layer, only once."""
    if not (index := folder / "model.safetensors.index.json").exists():
        return set(folder.glob("*.safetensors"))
    listed = json.loads(index.read_bytes())["weight_map"].values()
    return {*map(folder.joinpath, listed), *folder.glob("consolidated*.safetensors")}


def outline(folder: Path) -> dict[str, set]:
    """What a reload cannot change: each tensor's type and shape, and the bytes of the other files."""
    import hashlib
    import re

    found, weights = {}, weights_in(folder := folder.resolve())
    for path in filter(Path.is_file, folder.rglob("*")):
        with path.open("rb") as file:
            if path in weights:
                header = json.loads(file.read(int.from_bytes(file.read(8), "little")))
                header.pop("__metadata__", None)
                for name, tensor in header.items():
                    found.setdefault(name, set()).add((tensor["dtype"], *tensor["shape"]))
            elif not re.fullmatch(NOT_READ, name := str(path.relative_to(folder))):
                found[name] = {hashlib.file_digest(file, "sha256").digest()}
    return found


async def refuse(send, why: bytes) -> None:
    await send({"type": "http.response.start", "status": 503, "headers": []})
    await send({"type": "http.response.body", "body": why})


class Health:
    """A middleware. vLLM's own /health looks only at a flag in this process, and so passes a hung engine."""

    def __init__(self, app) -> None:
        self.app = app
        self.engine = self.question = None
        self.heard_at = self.worked_at = self.looked_at = self.used_s = 0.0

    async def __call__(self, scope, receive, send) -> None:
        if scope.get("path") == "/health" and self.is_hung(scope["app"].state.engine_client):
            await refuse(send, b"the engine makes no progress")
        else:
            await self.app(scope, receive, send)

    def is_hung(self, engine) -> bool:
        """An engine that gives output is asked nothing, since a question would empty its pipeline."""
        if not self.engine:
            self.listen_to(engine)
        now = time.monotonic()
        if self.question and not self.question.done():
            if self.has_worked(now):
                self.worked_at = now
            return now > min(max(self.heard_at, self.worked_at) + STILL_S, self.heard_at + LONGEST_STEP_S)
        if now > self.heard_at + STILL_S / 4:
            self.question, self.heard_at = asyncio.create_task(self.ask_workers()), now
            self.has_worked(now)
        return False

    def listen_to(self, engine) -> None:
        self.engine, get_output = engine, engine.engine_core.get_output_async

        async def get_and_note():
            output = await get_output()
            self.heard_at = time.monotonic()
            return output

        engine.engine_core.get_output_async = get_and_note

    async def ask_workers(self) -> None:
        """vLLM itself reports an engine that has died."""
        await asyncio.gather(self.engine.collective_rpc("check_health"), return_exceptions=True)

    def has_worked(self, now: float) -> bool:
        """Since the last look. Where one process is paused, the others may spin."""
        import psutil

        try:
            family = [x.as_dict(["status", "cpu_times"]) for x in psutil.Process().children(recursive=True)]
        except psutil.NoSuchProcess:
            return True  # A compiler, for one, has just ended.
        before_s, self.used_s = self.used_s, sum(sum(each["cpu_times"][:4]) for each in family)
        since, self.looked_at = self.looked_at, now
        is_paused = any(each["status"] == psutil.STATUS_STOPPED for each in family)
        return abs(self.used_s - before_s) > 0.05 * (now - since) and not is_paused


class Hooks:
    """A middleware, by which it learns of vLLM's state and of the requests in flight.

    It holds new requests back during a reload. vLLM would check their model's name first, and then run them
    on the weights of another name.
    """

    def __init__(self, app) -> None:
        self.app = app
        self.bodies = {}
        self.reload = None
        """The latest. If it has failed, the weights are of no version."""

    async def __call__(self, scope, receive, send) -> None:
        if scope["type"] == "lifespan":
            self.state = scope["app"].state
            self.server = await asyncio.start_unix_server(self.answer, sock=listener)
        if scope.get("method") != "POST":
            return await self.app(scope, receive, send)
        while self.reload and not self.reload.done():
            await asyncio.wait([self.reload])
        if self.reload and self.reload.exception():
            return await refuse(send, b"a reload has failed, so this server is being replaced")
        pieces = self.bodies[task := asyncio.current_task()] = []

        async def receive_and_keep():
            pieces.append((message := await receive()).get("body", b""))
            return message

        try:
            return await self.app(scope, receive_and_keep, send)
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
        if hindrance := next(filter(None, await engine.collective_rpc("hindrance_to_reload")), None):
            raise ValueError(f"vLLM may not reload {hindrance} rightly, so {version} needs a restart")
        self.reload = asyncio.create_task(self.change_weights(version, folder))
        await self.reload

    async def change_weights(self, version: str, folder: str) -> None:
        engine = self.state.engine_client
        await self.drain([*self.bodies])
        await engine.pause_generation(mode="abort", clear_cache=True)
        point_at(folder)
        if missed := sorted(set().union(*await engine.collective_rpc("reload_and_list_missed"))):
            raise ValueError(f"vLLM did not reload {', '.join(missed[:3])}, so {version} needs a restart")
        models = self.state.openai_serving_models
        for name, adapter in models.lora_requests.items():
            misfits = await engine.collective_rpc("misfit_of_tables", args=(adapter.lora_path,))
            if misfit := next(filter(None, misfits), None):
                raise ValueError(
                    f"the adapter {name} does not fit {version}, so that needs a restart: {misfit}"
                )
        models.base_model_paths[-1].name = version
        await engine.resume_generation()

    async def attach(self, name: str, folder: str) -> None:
        from vllm.entrypoints.serve.lora.protocol import LoadLoRAAdapterRequest

        engine, models = self.state.engine_client, self.state.openai_serving_models
        if models.is_base_model(name):
            raise ValueError(f"{name} is the name by which clients ask for the base model")
        faults, strays = zip(*await engine.collective_rpc("examine_adapter", args=(folder,)), strict=True)
        if fault := next(filter(None, faults), None):
            raise ValueError(fault)
        if unused := sorted(set.intersection(*map(set, strays))):
            raise ValueError(f"vLLM would not apply {', '.join(unused[:3])} to any layer of this model")
        request = LoadLoRAAdapterRequest(lora_name=name, lora_path=folder)
        last_id = models.lora_id_counter.value
        if not isinstance(outcome := await models.load_lora_adapter(request), str):
            if models.lora_id_counter.value != last_id:  # A worker may have kept its files.
                await engine.remove_lora(last_id + 1)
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


class Proving:
    """Methods of each worker. They return what is wrong, since vLLM reads no reply after an exception."""

    def hindrance_to_reload(self) -> str | None:
        """What the model has beside plain layers. vLLM prepares some of that only at its first load."""
        model, config = self.get_model(), self.model_config
        kinds = {
            "a draft model": self.vllm_config.speculative_config
            and self.vllm_config.speculative_config.method not in ("ngram", "suffix"),
            "quantised weights": config.quantization,
            "weights in further files": getattr(model, "secondary_weights", None)
            or getattr(model, "allow_patterns_overrides", None),
            "derived weights": hasattr(model, "process_weights_after_loading")
            or getattr(config.hf_text_config, "classifier_from_token", None),
        }
        kinds |= {
            f"{name} ({type(each).__name__})": not is_plain(each) for name, each in model.named_modules()
        }
        return next(filter(kinds.get, kinds), None)

    def reload_and_list_missed(self) -> list[str]:
        """Spoils each weight first, so that one which is not loaded shows."""
        import torch
        from vllm.model_executor.layers.vocab_parallel_embedding import VocabParallelEmbedding

        def corners() -> dict:
            return {name: x.data[(0,) * x.ndim] for name, x in model.named_parameters() if x.numel()}

        model = self.get_model()
        # On a CPU, a layer keeps its packed weights in this function.
        packed = {name: (x, x.cpu_linear) for name, x in model.named_modules() if "cpu_linear" in vars(x)}
        with torch.inference_mode():
            for corner in corners().values():
                corner.fill_(torch.nan)
        self.reload_weights()
        tables = [each for each in model.modules() if isinstance(each, VocabParallelEmbedding)]
        for table in tables if packed else ():  # A tied head is given no tensor, and so is not packed again.
            table.quant_method.process_weights_after_loading(table)
        missed = [name for name, corner in corners().items() if corner.isnan()]
        missed += [name for name, (layer, before) in packed.items() if layer.cpu_linear is before]
        is_tied = len({table.weight.data_ptr() for table in tables}) < max(2, len(tables))
        if is_tied and self.model_config.word_embeddings_untied_by_checkpoint and has_own_head(MODEL):
            missed.append("lm_head")
        return missed

    def misfit_of_tables(self, folder: str) -> str | None:
        """Nothing else that an adapter must fit can change in a reload."""
        try:
            return check_saved_tables(Path(folder), self.get_model())
        except Exception as error:
            return str(error) or type(error).__name__

    def examine_adapter(self, folder: str) -> tuple[str | None, list[str]]:
        """Why it does not fit, and those of its modules for which this worker has no layer."""
        from vllm.lora.request import LoRARequest

        if not self.vllm_config.lora_config:
            return "the server was started without --enable-lora", []
        try:
            loader = self.model_runner.lora_manager
            adapter = loader._load_adapter(LoRARequest("examined", 1, folder))
            modules, widths = adapter.loras, widths_of_layers(loader._adapter_manager)
            for name, head in adapter.modules_to_save.items():
                check_finite(name, head.weight, head.bias)
            for name in sorted(modules.keys() & widths.keys()):
                check_module(name, modules[name], widths[name], self.model_config.get_hidden_size())
            check_saved_tables(Path(folder), self.get_model())
        except Exception as error:
            return str(error) or type(error).__name__, []
        return None if modules else "it has no LoRA tensors", [*modules.keys() - widths.keys()]


def is_plain(layer) -> bool:
    """Whether it holds only weights that are used as they are loaded, and nothing that is made from them."""
    import torch
    from vllm.lora.layers import BaseLayerWithLoRA
    from vllm.model_executor.layers import attention, layernorm, linear, vocab_parallel_embedding
    from vllm.model_executor.layers.rotary_embedding.base import RotaryEmbeddingBase

    if isinstance(layer, BaseLayerWithLoRA | attention.Attention | attention.MMEncoderAttention):
        return True
    kept = filter(torch.is_tensor, (*layer.buffers(recurse=False), *vars(layer).values()))
    has_more = any(each.is_floating_point() and each.numel() > 1 for each in kept)
    is_rotary = isinstance(layer, RotaryEmbeddingBase) or ".rotary_embedding." in type(layer).__module__
    if (has_more and not is_rotary) or hasattr(layer, "process_weights_after_loading"):
        return False
    plain = (
        linear.LinearBase | vocab_parallel_embedding.VocabParallelEmbedding,
        layernorm.RMSNorm | layernorm.GemmaRMSNorm | layernorm.LayerNorm,
        torch.nn.Linear | torch.nn.Embedding | torch.nn.LayerNorm,
    )
    return all(isinstance(layer, plain) and each.ndim <= 2 for each in layer.parameters(recurse=False))


def tensors_in(paths) -> dict:
    """They are only mapped."""
    from safetensors.torch import load_file

    return {name: tensor for path in paths for name, tensor in load_file(path).items()}


def has_own_head(folder: Path) -> bool:
    """vLLM ties a head to the embeddings for good if they are equal in the first release."""
    tensors = tensors_in(weights_in(folder))
    heads = [tensors.pop(name) for name in [*tensors] if name.endswith("lm_head.weight")]
    return not all(any(map(head.equal, tensors.values())) for head in heads)


def widths_of_layers(manager) -> dict[str, tuple[int | None, int | None]]:
    """By each name that an adapter may use, the layer's inputs and outputs over all workers, if known."""
    from vllm.lora import layers
    from vllm.model_executor.layers.linear import QKVParallelLinear

    found = {}
    for name, layer in manager.modules.items():
        base, parts = layer.base_layer, manager.packed_modules.get(name, [name])
        if isinstance(layer, layers.FusedMoEWithLoRA):
            found |= dict.fromkeys((name, f"{name}.base_layer", *parts), (None, None))
        elif isinstance(layer, layers.VocabParallelEmbeddingWithLoRA):
            found[name] = base.org_vocab_size, base.embedding_dim
        elif isinstance(layer, layers.LogitsProcessorWithLoRA):
            found[name] = layer.hidden_size, base.vocab_size
        else:
            outputs = [*getattr(base, "output_sizes", [base.output_size])]
            if isinstance(base, QKVParallelLinear):
                outputs[1:] = [each // base.num_kv_head_replicas for each in outputs[1:]]
            if len(parts) != len(outputs):  # vLLM itself checks a part that spans some of them.
                outputs = [sum(outputs)] if len(parts) == 1 else [None] * len(parts)
            found |= {part: (base.input_size, each) for part, each in zip(parts, outputs, strict=True)}
    if manager.is_pooling_model:
        return {name.removeprefix("model."): each for name, each in found.items()} | found
    return found


def check_finite(name: str, *tensors) -> None:
    if not all(each is None or each.isfinite().all() for each in tensors):
        raise ValueError(f"{name} has values that are not finite")


def check_module(name: str, module, widths: tuple[int | None, int | None], hidden_size: int) -> None:
    """vLLM pads a tensor that is too small, and several workers each take their share of a larger one."""
    a, b = module.lora_a, module.lora_b
    if a is None or b is None:
        raise ValueError(f"{name} has only one of lora_A and lora_B")
    check_finite(name, a, b)
    inputs, outputs = widths
    shapes, wanted = ((*a.shape,), (*b.shape,)), ((module.rank, inputs), (outputs or len(b), module.rank))
    if inputs and shapes != wanted:
        raise ValueError(f"{name} has the shapes {shapes}, and this model needs {wanted}")
    if not inputs and hidden_size not in (a.shape[-1], b.shape[-2]):
        raise ValueError(f"{name} has the shapes {shapes}, and this model has the width {hidden_size}")


def tensors_of_adapter(folder: Path) -> dict:
    """From the file that vLLM chooses."""
    import torch

    path = next(
        filter(Path.is_file, (folder / f"adapter_model.{kind}" for kind in ("safetensors", "bin", "pt")))
    )
    return tensors_in([path]) if path.suffix == ".safetensors" else torch.load(path, "cpu", weights_only=True)


def check_saved_tables(folder: Path, model) -> None:
    """PEFT saves the embeddings and the head beside an adapter of them, and vLLM uses the model's instead."""
    saved = tensors_of_adapter(folder)
    for name, layer in model.named_modules():
        ending = f".{name.rpartition('.')[2]}.base_layer.weight"
        for key in [key for key in saved if key.endswith(ending)] if hasattr(layer, "shard_indices") else ():
            share = layer.shard_indices
            rows = saved[key][share.org_vocab_start_index : share.org_vocab_end_index]
            own = layer.weight[: share.num_org_elements].cpu()
            if rows.shape != own.shape or not rows.to(own.dtype).allclose(own, rtol=0.01, atol=1e-4):
                raise ValueError(f"{key} differs from the model's, and vLLM would not use it")


def model_in(pieces: list[bytes]) -> object:
    try:
        return json.loads(b"".join(pieces))["model"]
    except (ValueError, LookupError, TypeError):
        return None


def mend_cpu_adapters() -> None:
    """On a CPU, vLLM applies the last slot's adapter to a request that has none, if its batch is mixed."""
    from vllm.lora.ops import torch_ops

    def masked(original):
        def operation(inputs, weights, output, slots, *more, **named) -> None:
            original(inputs.masked_fill(slots[:, None] < 0, 0), weights, output, slots, *more, **named)

        return operation

    for name in ("bgmv_shrink", "bgmv_expand", "bgmv_expand_slice"):
        setattr(torch_ops, name, operation := masked(getattr(torch_ops, name)))
        setattr(torch_ops.lora_ops, name, operation)


if __name__ == "__mp_main__" and os.path.exists(HOOKS):  # A spawned worker of a server that takes adapters.
    mend_cpu_adapters()
elif __name__ == "__main__":
    if server := {"plain": plain, "member": member, "serve": serve}.get(sys.argv[1]):
        import asyncio  # It would double the time of a hook.

        server(sys.argv[2:])
    else:
        call_hook(sys.argv[1:])
