"""Publishing to a stand-in origin, and a mock bucket to publish from."""

import json

import pytest

from tests.support.origin.fake_bucket import fake_bucket
from tests.support.origin.seaweed import s3_server
from tests.support.origin.stand_in import read_all, write_folder
from weightline.common.config import OriginAccess
from weightline.origin.store import Origin
from weightline.publish.plan import PublishPlan
from weightline.publish.upload import upload


@pytest.fixture
async def bucket(monkeypatch):
    """Reached as s3://b, gs://b and over plain HTTP, with explicit keys."""
    async with fake_bucket() as fake:
        key = dict.fromkeys(("client_email", "private_key", "private_key_id"), "")
        key |= {"gcs_base_url": fake.endpoint, "disable_oauth": True}
        monkeypatch.setenv("GOOGLE_SERVICE_ACCOUNT_KEY", json.dumps(key))
        monkeypatch.setenv("AWS_ENDPOINT_URL", fake.endpoint)
        monkeypatch.setenv("AWS_ACCESS_KEY_ID", "key")
        monkeypatch.setenv("AWS_SECRET_ACCESS_KEY", "secret")
        monkeypatch.setattr("weightline.publish.sources.streaming.FIRST_PAUSE_S", 0.001)
        yield fake


def as_origin(bucket) -> Origin:
    return Origin(OriginAccess(url="s3://b", options=bucket.options))


async def published(origin, source, **options) -> dict[str, bytes]:
    return await read_all(origin.reader(), await upload(source, origin.writer(), **options))


async def paths(origin, source, **patterns) -> list[str]:
    return [file.path for file in await upload(source, origin.writer(), **patterns)]


async def check(folder, files, **options) -> PublishPlan:
    """Adds the files to the folder, and makes a dry run, which needs no origin."""
    plans, unused = [], Origin(OriginAccess(url="http://127.0.0.1:0"))
    await upload(write_folder(folder, files), unused, dry_run=True, on_plan=plans.append, **options)
    return plans[0]


@pytest.fixture(scope="module")
def s3(tmp_path_factory):
    with s3_server(tmp_path_factory.mktemp("s3")) as server, pytest.MonkeyPatch.context() as patch:
        for name, value in server.environment.items():
            patch.setenv(name, value)
        yield server
