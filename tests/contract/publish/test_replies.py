"""Sources and origins whose replies are odd, slow or wrong for a while."""

import asyncio
import gzip
import json
import time

import pytest
from aiohttp import web
from cryptography.hazmat.primitives import serialization
from cryptography.hazmat.primitives.asymmetric import rsa

from tests.support.origin.fake_bucket import refusal
from tests.support.origin.stand_in import noise, read_all, save, write_folder
from tests.support.publish.model_files import MIB
from tests.support.publish.publishing import as_origin, published
from weightline.common.config import OriginAccess
from weightline.publish.upload import upload
from weightline.records.reasons import WeightlineError
from weightline.records.views import FileView, VersionView

SOURCES = ["s3://b/m", "gs://b/m", "{endpoint}/b/m/w"]


@pytest.mark.parametrize("source", SOURCES)
@pytest.mark.parametrize("size", [100, 3 * MIB])
async def test_an_encoded_file_is_refused(origin, bucket, source, size):
    bucket.objects["m/w"], bucket.headers["content-encoding"] = gzip.compress(noise(size)), "gzip"
    with pytest.raises(WeightlineError, match=r"'w' comes compressed \(Content-Encoding: gzip\)"):
        await upload(source.format(endpoint=bucket.endpoint), origin.writer())
    assert origin.objects() == []


@pytest.mark.parametrize(("name", "encoding"), [("w.tar.gz", "gzip"), ("w", "aws-chunked"), ("w", "UTF-8")])
async def test_an_encoding_that_nobody_undoes_is_harmless(origin, bucket, name, encoding):
    bucket.objects[f"m/{name}"], bucket.headers["content-encoding"] = b"stored", encoding
    assert await published(origin, "s3://b/m") == {name: b"stored"}


@pytest.mark.parametrize(
    ("stated", "name"),
    [
        ('attachment; filename="model q4.dat"', "model q4.dat"),
        ("inline; filename=\"plain.dat\"; filename*=UTF-8''mod%C3%A8le.dat", "modèle.dat"),
        ("attachment; filename=../../up/w.dat", "w.dat"),
        ('attachment; filename="modèle.dat"', "modèle.dat"),
        ("attachment", "1234"),
    ],
)
async def test_a_url_gives_the_name_that_a_browser_would(origin, bucket, stated, name):
    bucket.objects["1234"], bucket.headers["content-disposition"] = b"weights", stated
    (entry,) = await upload(f"{bucket.endpoint}/b/1234", origin.writer())
    assert entry.path == name
    files = (FileView("1234", entry.bytes, entry.sha256),)
    older = VersionView("m:1", entry.bytes, 1, files, 0.0, 0, 0, False, False, False)
    assert await published(origin, f"{bucket.endpoint}/b/1234", saved=older) == {"1234": b"weights"}


async def test_a_redirect_names_the_file_only_if_the_url_does_not(origin, bucket):
    async def redirect(request):
        return web.Response(status=302, headers={"location": "/b/w.dat"}) if "/go/" in request.path else None

    bucket.objects["w.dat"], bucket.fault = b"w", redirect
    assert await published(origin, f"{bucket.endpoint}/go/7") == {"w.dat": b"w"}
    assert await published(origin, f"{bucket.endpoint}/go/own.dat") == {"own.dat": b"w"}


@pytest.mark.parametrize("source", SOURCES[:2])
@pytest.mark.parametrize("key", ["logs//run", "/run", "logs/../run", "logs/\t/run"])
async def test_a_key_that_is_no_path_matters_only_if_it_is_selected(origin, bucket, source, key):
    bucket.objects |= {"m/a b+c": b"a", f"m/{key}": b"log", "m/z": b"z", "m/x//": b"", "m/hollow/": b""}
    folders = []
    taken = await published(
        origin, source, exclude=["run"], on_plan=lambda plan: folders.extend(plan.folders)
    )
    assert (taken, folders) == ({"a b+c": b"a", "z": b"z"}, ["hollow", "x"])
    with pytest.raises(WeightlineError, match=r"run' has a key that cannot be a path"):
        await upload(source, origin.writer())


@pytest.mark.parametrize(
    ("fault", "request_"),
    [
        *((fault, "partNumber=2") for fault in ("RequestTimeout", "late 500", "silence", "SlowDown")),
        *((fault, where) for fault in ("RequestTimeout", "silence") for where in ("/files/", "/hints/")),
    ],
)
async def test_one_passing_fault_of_the_origin_ends_no_publish(
    bucket, tmp_path, monkeypatch, fault, request_
):
    if fault == "silence":
        monkeypatch.setattr("weightline.origin.bucket._CLIENT_SILENCE_S", 3.0)
    began = []

    async def misbehave(request):
        if request.method != "PUT" or request_ not in request.raw_path:
            return None
        began.append(time.monotonic())
        if len(began) > 1 and not (fault == "SlowDown" and time.monotonic() < began[0] + 17):
            return None
        await request.content.read()
        await asyncio.sleep({"late 500": 16, "silence": 8}.get(fault, 0))
        return refusal(*{"RequestTimeout": (400, fault), "SlowDown": (503, fault)}.get(fault, (500, "Other")))

    bucket.fault, files = misbehave, {"w": noise(20 * MIB)}
    entries = await upload(write_folder(tmp_path / "m", files), as_origin(bucket))
    assert await read_all(as_origin(bucket), entries) == files
    assert len(began) > 1


async def trickle(request, reply: web.Response) -> web.StreamResponse:
    slow = web.StreamResponse(status=reply.status, headers=reply.headers)
    slow.content_length = len(reply.body)
    await slow.prepare(request)
    for at in range(len(reply.body)):
        await slow.write(reply.body[at : at + 1])
        await asyncio.sleep(0.05)
    return slow


@pytest.mark.parametrize("source", SOURCES)
@pytest.mark.parametrize("lasting", [False, True])
async def test_a_source_that_trickles_gets_a_new_connection_and_then_a_reason(
    origin, bucket, monkeypatch, source, lasting
):
    monkeypatch.setattr("weightline.publish.sources.streaming.WINDOW_S", 1.0)
    ranges = []

    async def misbehave(request):
        if "range" in request.headers:
            ranges.append(request.headers["range"])
            return await trickle(request, bucket.get(request, "m/w")) if lasting or not ranges[1:] else None
        return None

    bucket.objects["m/w"], bucket.fault = noise(3 * MIB), misbehave
    source = source.format(endpoint=bucket.endpoint)
    if lasting:
        with pytest.raises(WeightlineError, match="'w' is too slow"):
            await upload(source, origin.writer())
    else:
        assert await published(origin, source) == {"w": noise(3 * MIB)}


@pytest.mark.parametrize("request_", ["list-type", "partNumber"])
async def test_an_origin_that_trickles_ends_the_publish_with_a_reason(
    bucket, tmp_path, monkeypatch, request_
):
    monkeypatch.setattr("weightline.origin.bucket._CLIENT_SILENCE_S", 1.0)

    async def misbehave(request):
        if request_ == "partNumber" in request.query:
            while await request.content.read(1000):
                await asyncio.sleep(0.05)
        return await trickle(request, web.Response(body=b" " * 9999)) if request_ in request.query else None

    bucket.fault = misbehave
    with pytest.raises(WeightlineError, match="far too slow"):
        await upload(write_folder(tmp_path / "m", {"w": noise(20 * MIB)}), as_origin(bucket))


async def test_an_origin_that_ignores_where_a_listing_starts(bucket, tmp_path, monkeypatch):
    for module in ("bucket", "copies"):
        monkeypatch.setattr(f"weightline.origin.{module}.PAGE_KEYS", 10)
    writer = as_origin(bucket)
    entries = await upload(write_folder(tmp_path / "m", {f"{n}": b"%d" % n for n in range(100)}), writer)
    found = await asyncio.wait_for(writer.copies.find([entry.sha256 for entry in entries]), 60)
    assert [len(copies) for copies in found.values()] == [1] * 100


@pytest.mark.parametrize(
    ("reply", "cause"),
    [
        (lambda: refusal(301, "PermanentRedirect"), "in another region; set AWS_REGION"),
        (
            lambda: refusal(400, "the region 'us-east-1' is wrong; expecting 'eu-west-1'"),
            "AWS_REGION.* to eu-west-1",
        ),
        (lambda: web.Response(status=403, text="<html>Blocked</html>"), "a proxy or web server"),
    ],
)
async def test_a_buckets_refusal_names_its_cause(origin, bucket, reply, cause):
    async def refuse(request):
        return reply()

    bucket.fault = refuse
    with pytest.raises(WeightlineError, match=cause):
        await upload("s3://b/m", origin.writer())


@pytest.mark.parametrize(
    ("where", "status", "headers", "cause"),
    [
        ("/resolve/", 401, {"x-error-code": "GatedRepo"}, "gated; accept its terms"),
        ("/api/", 403, {"x-error-code": "GatedRepo"}, "gated; accept its terms"),
        ("/resolve/", 429, {}, "rate limit"),
        ("/api/", 429, {}, "rate limit"),
        ("/api/", 403, {}, "a proxy or firewall"),
        ("/api/", 503, {}, None),
        ("/tree/", "silence", {}, None),
    ],
)
async def test_the_hubs_refusal_names_its_cause(origin, bucket, monkeypatch, where, status, headers, cause):
    monkeypatch.setattr("huggingface_hub.constants.ENDPOINT", bucket.endpoint)
    template = bucket.endpoint + "/{repo_id}/resolve/{revision}/{filename}"
    monkeypatch.setattr("huggingface_hub.constants.HUGGINGFACE_CO_URL_TEMPLATE", template)
    refused = []
    monkeypatch.setattr("weightline.publish.sources.web._ANSWER_S", 3.0)

    async def hub(request):
        if where in request.path and (cause or not refused):
            refused.append(request.path)
            if status == "silence":
                await asyncio.Event().wait()
            return web.Response(status=status, headers=headers)
        if "/tree/" in request.path and "cursor" not in request.query:
            more = {"link": f'<{request.url.with_query(cursor=2)}>; rel="next"'}
            return web.json_response([{"type": "directory", "path": "d"}], headers=more)
        if "/tree/" in request.path:
            hidden = {"oid": "*" * 64, "size": 1, "pointerSize": 130}
            return web.json_response([{"type": "file", "oid": "a", "size": 1, "path": "w", "lfs": hidden}])
        return (
            web.json_response({"id": "o/m", "sha": "b"})
            if "/api/" in request.path
            else web.Response(text="w")
        )

    bucket.fault = hub
    if cause:
        with pytest.raises(WeightlineError, match=cause):
            await upload("hf://o/m", origin.writer())
    else:
        assert await published(origin, "hf://o/m") == {"w": b"w"}


@pytest.mark.parametrize(
    ("status", "cause"), [("Enabled", None), ("Suspended", "keeps no old versions"), (403, "buckets.get")]
)
async def test_in_place_needs_a_google_bucket_with_versioning(origin, bucket, status, cause):
    async def versioning(request):
        if "versioning" not in request.query:
            return None
        return (
            refusal(403, "Denied")
            if status == 403
            else web.Response(text=f"<V><Status>{status}</Status></V>")
        )

    bucket.objects["m/w"], bucket.headers["x-goog-generation"] = noise(2 * MIB), "1001"
    bucket.fault = versioning
    if cause:
        with pytest.raises(WeightlineError, match=cause):
            await upload("gs://b/m", origin.writer(), in_place=True)
    else:
        assert await published(origin, "gs://b/m", in_place=True) == {"w": noise(2 * MIB)}
        assert origin.objects("data") == []


async def test_google_is_asked_about_versioning_with_the_service_accounts_token(bucket, monkeypatch):
    from weightline.publish.sources.bucket_requests import check_google_versioning

    async def google(request):
        if request.path == "/token":
            return web.json_response({"access_token": "granted", "expires_in": 3600})
        allowed = request.headers.get("authorization") == "Bearer granted"
        return web.Response(text="<V><Status>Enabled</Status></V>") if allowed else refusal(401, "Denied")

    private = rsa.generate_private_key(65537, 2048).private_bytes(
        serialization.Encoding.PEM, serialization.PrivateFormat.PKCS8, serialization.NoEncryption()
    )
    key = {"type": "service_account", "client_email": "a@b.test", "private_key": private.decode()}
    key |= {"project_id": "p", "token_uri": f"{bucket.endpoint}/token", "gcs_base_url": bucket.endpoint}
    monkeypatch.setenv("GOOGLE_SERVICE_ACCOUNT_KEY", json.dumps(key))
    bucket.fault = google
    await check_google_versioning(OriginAccess(url="gs://b"))


async def test_in_place_does_not_count_on_another_buckets_object(origin, bucket):
    bucket.objects, bucket.headers["x-amz-version-id"] = dict.fromkeys(["m/w", "n/w"], noise(2 * MIB)), "1"
    await upload("s3://b/m", origin.writer(), in_place=True)
    (first,) = await upload("s3://b/m", origin.writer(), in_place=True)
    assert len(origin.objects("files")) == 1
    files = (FileView("w", first.bytes, first.sha256),)
    saved = VersionView("m:1", first.bytes, 1, files, 0.0, 0, 0, False, False, False)
    await upload("s3://b/n", origin.writer(), in_place=True, saved=saved)
    del bucket.objects["m/w"]
    assert await read_all(origin.reader(), [first]) == {"w": noise(2 * MIB)}


async def test_a_name_is_safe_at_an_origin_that_ignores_conditions(bucket, tmp_path):
    await save(as_origin(bucket), "m:1", write_folder(tmp_path / "1", {"w": b"first"}))
    with pytest.raises(WeightlineError, match="other bytes"):
        await save(as_origin(bucket), "m:1", write_folder(tmp_path / "2", {"w": b"other"}))


async def test_a_file_whose_parts_keep_timing_out_is_sent_once_more(bucket, tmp_path, monkeypatch):
    monkeypatch.setattr("weightline.origin.bucket._CLIENT_SILENCE_S", 3.0)
    begun = []

    async def narrow(request):
        if "uploads" in request.query:
            begun.append(request.path)
        if "partNumber" in request.query and request.path == begun[0]:
            await asyncio.sleep(60)

    bucket.fault, files = narrow, {"w": noise(20 * MIB)}
    entries = await upload(write_folder(tmp_path / "m", files), as_origin(bucket))
    assert await read_all(as_origin(bucket), entries) == files


async def test_a_folder_marker_does_not_replace_the_object_of_its_name(origin, bucket):
    bucket.objects |= {"m/vocab": b"words", "m/vocab/": b""}
    assert await published(origin, "s3://b/m") == {"vocab": b"words"}
    bucket.objects["m/vocab/below"] = b"x"
    with pytest.raises(WeightlineError, match="vocab"):
        await upload("s3://b/m", origin.writer())


async def test_a_file_is_sent_again_if_its_blocks_are_committed_already(bucket, tmp_path):
    faults = [refusal(400, "InvalidBlockList"), refusal(503, "Lost")]

    async def refuse_once(request):
        return faults.pop() if faults and request.method == "POST" and "uploadId" in request.query else None

    bucket.fault, files = refuse_once, {"w": noise(20_000_000)}
    entries = await upload(write_folder(tmp_path / "m", files), as_origin(bucket))
    assert not faults and await read_all(as_origin(bucket), entries) == files


async def test_only_time_ends_a_publishers_retries(bucket, monkeypatch):
    monkeypatch.setattr("weightline.origin.bucket._LONGEST_PAUSE_S", 0.11, raising=False)
    faults = [refusal(503, "Away") for _ in range(30)]

    async def be_away(_):
        return faults.pop() if faults else None

    bucket.fault = be_away
    await as_origin(bucket).bucket.put("key", b"x")
    assert bucket.objects == {"key": b"x"}


@pytest.mark.parametrize("second_answer", ["refusal", "silence"])
async def test_a_store_that_is_slow_to_join_the_parts_gets_them_once(
    bucket, tmp_path, monkeypatch, second_answer
):
    monkeypatch.setattr("weightline.origin.bucket._CLIENT_SILENCE_S", 3.0)
    files, joining, begun = {"w": noise(20 * MIB)}, [], []

    async def join_slowly(request):
        key = request.path[1:].partition("/")[2]
        begun.extend([key] * ("uploads" in request.query))
        if request.method == "HEAD" and key in joining:
            reply = bucket.get(request, key)
            bucket.objects[key] = files["w"]
            return reply
        if request.method != "POST" or "uploadId" not in request.query:
            return None
        joining.append(key)
        if len(joining) == 1 or second_answer == "silence":
            await asyncio.Event().wait()
        bucket.objects[key] = files["w"]
        return refusal(404, "NoSuchUpload")

    bucket.fault = join_slowly
    entries = await upload(write_folder(tmp_path / "m", files), as_origin(bucket))
    assert len(begun) == 1 and await read_all(as_origin(bucket), entries) == files


@pytest.mark.parametrize(
    ("request_", "answer"),
    [
        ("POST uploadId", (200, "ServiceUnavailable")),
        ("PUT partNumber=2", (400, "ThrottlingException")),
        ("PUT /files/", (400, "ThrottlingException")),
    ],
)
async def test_a_passing_error_under_another_status_ends_no_publish(bucket, tmp_path, request_, answer):
    faults, (method, part) = [refusal(*answer)], request_.split()

    async def refuse_once(request):
        if faults and request.method == method and part in request.raw_path:
            await request.content.read()
            return faults.pop()
        return None

    bucket.fault, files = refuse_once, {"w": noise(20 * MIB)}
    entries = await upload(write_folder(tmp_path / "m", files), as_origin(bucket))
    assert not faults and await read_all(as_origin(bucket), entries) == files


async def test_nodes_pay_for_an_object_in_place_if_its_publisher_did(origin, bucket, monkeypatch):
    async def want_payment(request):
        return (
            None
            if "x-amz-request-payer" in {*request.headers, *request.query}
            else refusal(403, "AccessDenied")
        )

    bucket.objects["m/w"], bucket.headers["x-amz-version-id"], bucket.fault = (
        noise(2 * MIB),
        "1",
        want_payment,
    )
    monkeypatch.setenv("AWS_REQUEST_PAYER", "true")
    entries = await upload("s3://b/m", origin.writer(), in_place=True)
    monkeypatch.delenv("AWS_REQUEST_PAYER")
    assert await read_all(origin.reader(), entries) == {"w": noise(2 * MIB)}
