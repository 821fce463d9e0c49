"""Publishing over HTTP from a server that misbehaves, and from the Hugging Face Hub."""

import asyncio
import hashlib

import pytest
from aiohttp import web
from aiohttp.test_utils import RawTestServer

from tests.support.origin.stand_in import noise, read_all
from tests.support.publish.model_files import MIB
from tests.support.publish.publishing import published
from weightline.publish.sources import streaming
from weightline.publish.sources.base import SourceFile
from weightline.publish.sources.hub import Hub, parse
from weightline.publish.upload import upload
from weightline.records.reasons import Code, WeightlineError

CONTENT = noise(20_000_000)


@pytest.fixture
async def serve(monkeypatch):
    """Answers as the script says, and then properly. The first request only asks the size."""
    monkeypatch.setattr("weightline.publish.sources.streaming.FIRST_PAUSE_S", 0.001)
    script, ranges = [], []

    async def handle(request):
        step = script.pop(0) if script else "proper"
        ranges.append(request.headers.get("range"))
        if request.raw_path != "/a%20b.dat?signature=se%2Fcret":
            return web.Response(status=404)
        if isinstance(step, int):
            return web.Response(status=step, text="an error page")
        start = 0 if step == "whole" else request.http_range.start or 0
        reply = web.StreamResponse(headers={"etag": '"other-14"' if step == "replaced" else '"first-14"'})
        if step != "whole" and "range" in request.headers:
            reply.set_status(206)
            reply.headers["content-range"] = f"bytes {start}-{len(CONTENT) - 1}/{len(CONTENT)}"
        reply.content_length = len(CONTENT) - start
        await reply.prepare(request)
        await reply.write(CONTENT[start : 8_000_000 if step == "dropped" else None])
        if step == "dropped":
            request.transport.close()
        return reply

    async with RawTestServer(handle) as server:

        def scripted(*steps):
            script.extend(["proper", *steps])
            return f"http://127.0.0.1:{server.port}/a%20b.dat?signature=se%2Fcret", ranges

        yield scripted


@pytest.mark.parametrize("steps", [(), ("whole",), ("dropped", "whole"), ("dropped", 429, 503)], ids=str)
async def test_passing_trouble_costs_only_time(origin, serve, steps):
    url, ranges = serve(*steps)
    assert await read_all(origin.reader(), await upload(url, origin.writer())) == {"a b.dat": CONTENT}
    # The last request only looks whether the file has changed.
    assert ranges[-2].startswith("bytes=0-") == ("dropped" not in steps)


@pytest.mark.parametrize(
    ("steps", "cause"),
    [
        (("dropped", "replaced"), "changed while"),
        (("dropped", 403), "403"),
        ((404,), "404"),
        ((503,) * 9, "503"),
    ],
    ids=lambda value: value if isinstance(value, str) else "",
)
async def test_lasting_trouble_stores_nothing(origin, serve, steps, cause):
    with pytest.raises(WeightlineError, match=cause) as refusal:
        await upload(serve(*steps)[0], origin.writer())
    assert refusal.value.reason.code is Code.BAD_SOURCE
    assert "cret" not in str(refusal.value)
    assert origin.objects() == origin.drafts() == []


@pytest.mark.parametrize(
    ("url", "expected"),
    [
        ("hf://gpt2", ("gpt2", "main", "")),
        ("hf://org/repo/", ("org/repo", "main", "")),
        ("hf://org/repo/onnx/model.onnx", ("org/repo", "main", "onnx/model.onnx")),
        ("hf://models/org/repo@v1.0/onnx", ("org/repo", "v1.0", "onnx")),
        ("hf://org/repo@refs/pr/7", ("org/repo", "refs/pr/7", "")),
        ("hf://org/repo@team%2Fbranch", ("org/repo", "team/branch", "")),
    ],
)
def test_hub_urls(url, expected):
    assert parse(url) == expected


async def test_the_hub_is_read_within_its_limits_and_its_token_goes_nowhere_else(monkeypatch, tmp_path):
    pauses, tokens, spans = [], {"hub": set(), "store": set()}, []
    (tmp_path / "netrc").write_text("machine 127.0.0.1 login git password other\n")
    monkeypatch.setenv("NETRC", str(tmp_path / "netrc"))
    monkeypatch.setenv("HF_TOKEN", "hf_secret")
    monkeypatch.setattr(Hub, "most_bytes_a_request", 8_000_000)

    async def pause(failures, at_least_s=0.0):
        pauses.append(at_least_s)

    async def hub_handler(request):
        tokens["hub"].add(request.headers["authorization"])
        if not pauses:
            return web.Response(status=429, headers={"ratelimit": '"resolvers";r=0;t=240'})
        return web.Response(status=302, headers={"location": str(store.make_url("/blob"))})

    async def store_handler(request):
        tokens["store"].add(request.headers.get("authorization"))
        spans.append(span := request.http_range)
        extent = f"bytes {span.start}-{span.stop - 1}/{len(CONTENT)}"
        return web.Response(status=206, body=CONTENT[span], headers={"content-range": extent})

    monkeypatch.setattr("weightline.publish.sources.streaming.pause", pause)
    async with RawTestServer(hub_handler) as server, RawTestServer(store_handler) as store:
        hub = Hub("hf://org/repo")
        monkeypatch.setattr(hub, "url_of", lambda file: str(server.make_url("/resolve")))
        assert await hub.read(SourceFile("w", len(CONTENT)), 0, len(CONTENT)) == CONTENT
        await hub.close()
    assert pauses == [240]
    assert [span.stop - span.start for span in spans] == [8_000_000, 8_000_000, 4_000_000]
    assert tokens["hub"] == {"Bearer hf_secret"} and not tokens["hub"] & tokens["store"]


async def test_a_real_model_arrives_with_the_hubs_hashes(origin):
    from huggingface_hub import get_hf_file_metadata, hf_hub_url

    repo = "HuggingFaceTB/SmolLM2-135M-Instruct"
    entries = await upload(f"hf://{repo}@main", origin.writer(), ["*.safetensors", "config.json"])
    files = await read_all(origin.reader(), entries)
    assert files.keys() == {"config.json", "model.safetensors"}
    assert b"LlamaForCausalLM" in files["config.json"]
    stated = get_hf_file_metadata(hf_hub_url(repo, "model.safetensors")).etag
    assert hashlib.sha256(files["model.safetensors"]).hexdigest() == entries[1].sha256 == stated


@pytest.mark.parametrize("whole", [False, True])
async def test_a_range_with_the_status_200_resumes_a_read(origin, whole):
    content = noise(2 * MIB)

    async def handle(request):
        start = request.http_range.start or 0
        extent = f"bytes {start}-{len(content) - 1}/{len(content)}"
        reply = web.StreamResponse(headers={"etag": '"1"', "content-range": extent})
        reply.content_length = len(body := content[0 if whole else start :])
        await reply.prepare(request)
        await reply.write(body if start else body[:MIB])
        if not start:
            request.transport.close()
        return reply

    async with RawTestServer(handle) as server:
        assert await published(origin, str(server.make_url("/w"))) == {"w": content}


@pytest.mark.parametrize("slow", ["to open", "to break"])
async def test_a_source_that_keeps_breaking_is_too_slow(monkeypatch, slow):
    monkeypatch.setattr(streaming, "WINDOW_S", 0.05)

    async def open_at(_):
        await asyncio.sleep(0.02 * (slow == "to open"))
        yield None
        yield b"x"
        await asyncio.sleep(0.02 * (slow == "to break"))
        raise streaming.BrokeOff

    with pytest.raises(WeightlineError, match="is too slow"):
        async for _ in streaming.Streams().read("w", open_at, 0, 100):
            pass


@pytest.mark.parametrize("size", [600, 8 * MIB])
async def test_a_hubs_file_must_match_its_git_id(origin, bucket, monkeypatch, size):
    monkeypatch.setattr("huggingface_hub.constants.ENDPOINT", bucket.endpoint)
    monkeypatch.setattr("weightline.publish.sources.hub.Hub.url_of", lambda *_: f"{bucket.endpoint}/file")
    served, oid = [noise(size, "other")], hashlib.sha1(b"blob %d\0%s" % (size, noise(size))).hexdigest()

    async def hub(request):
        if "/tree/" in request.path:
            return web.json_response([{"type": "file", "oid": oid, "size": size, "path": "config.json"}])
        return web.json_response({"sha": "b"}) if "/api/" in request.path else web.Response(body=served[0])

    bucket.fault = hub
    with pytest.raises(WeightlineError, match="other bytes than the hub lists"):
        await upload("hf://o/m", origin.writer())
    served[0] = noise(size)
    plans = []
    assert await published(origin, "hf://o/m", on_plan=plans.append) == {"config.json": noise(size)}
    assert plans[0].source == "hf://o/m@b"


async def test_the_secret_in_a_share_links_path_is_not_recorded(origin, bucket):
    secret, plans = noise(16).hex(), []
    bucket.objects[f"{secret}/weights.dat"] = b"weights"
    await upload(f"{bucket.endpoint}/share/{secret}/weights.dat", origin.writer(), on_plan=plans.append)
    assert secret not in plans[0].source
