"""Which stores count as checking themselves. No request is sent."""

import os

import pytest

from weightline.common.config import OriginAccess
from weightline.origin.addresses import check_options
from weightline.origin.bucket import Bucket
from weightline.records.reasons import WeightlineError


@pytest.fixture(autouse=True)
def no_variables(monkeypatch):
    for name in [each for each in os.environ if each.startswith(("AWS_", "AZURE_", "GOOGLE_"))]:
        monkeypatch.delenv(name)


def bucket(url: str, **options: str) -> Bucket:
    return Bucket(OriginAccess(url=url, options=options))


@pytest.mark.parametrize(
    ("url", "options", "checks"),
    [
        ("s3://b", {}, True),
        ("gs://b", {}, True),
        ("az://b", {}, True),
        ("s3://b", {"endpoint": "https://s3.eu-west-1.amazonaws.com"}, True),
        ("s3://b", {"endpoint": "https://bucket.vpce-1a-2b.s3.us-east-1.vpce.amazonaws.com"}, True),
        ("s3://b", {"endpoint": "https://storage.googleapis.com"}, True),
        ("az://b", {"endpoint": "https://account.blob.core.windows.net/"}, True),
        ("s3://b", {"endpoint": "https://s3-1.us-east-1.elb.amazonaws.com"}, False),
        ("s3://b", {"endpoint": "https://s3.amazonaws.com.example.org"}, False),
        ("s3://b", {"aws_endpoint_url": "https://minio.example.org"}, False),
        ("gs://b", {"base_url": "https://example.org"}, False),
        ("az://b", {"use_emulator": "true"}, False),
        ("s3://b", {"endpoint": "https://ceph.example.org", "checks_itself": "true"}, True),
        ("s3://b", {"checks_itself": "false"}, False),
        ("https://origin.example.org", {}, False),
        ("https://origin.example.org", {"checks_itself": "true"}, True),
    ],
)
def test_only_the_providers_own_services_and_declared_stores_do(url, options, checks):
    assert bucket(url, **options).checks_itself is checks


def test_an_endpoint_in_the_environment_counts(monkeypatch):
    monkeypatch.setenv("AWS_ENDPOINT_URL", "https://minio.example.org")
    assert not bucket("s3://b").checks_itself


def test_a_declaration_covers_other_buckets_only_at_the_same_endpoint():
    origin = bucket("s3://b", endpoint="https://ceph.example.org", checks_itself="true")
    assert origin.elsewhere("s3://other", {"endpoint": "https://ceph.example.org"}).checks_itself
    assert not origin.elsewhere("s3://other", {"endpoint": "https://minio.example.org"}).checks_itself


@pytest.mark.parametrize("url", ["s3://b", "origin.example.org"])
def test_any_store_takes_the_option_but_only_as_true_or_false(url):
    check_options("origin", url, {"checks_itself": "true"})
    with pytest.raises(WeightlineError, match="true or false"):
        check_options("origin", url, {"checks_itself": "yes"})
