"""A test that forgets a bucket's keys fails on loopback."""

import os

import pytest
from obstore.exceptions import GenericError
from obstore.store import from_url

import tests.support  # noqa: F401


@pytest.mark.parametrize(
    ("url", "config", "variable"),
    [
        ("s3://bucket", {}, "AWS_METADATA_ENDPOINT"),
        ("gs://bucket", {}, "GCE_METADATA_IP"),
        ("az://bucket", {"account_name": "a"}, "AZURE_MSI_ENDPOINT"),
    ],
)
def test_a_client_with_no_keys_asks_only_loopback(url, config, variable, monkeypatch, tmp_path):
    # This comes first, so that the test itself asks nobody if the guard is gone.
    assert "127.0.0.1:9" in os.environ[variable]
    for name in [name for name in os.environ if name.startswith(("AWS_", "AZURE_", "GOOGLE_"))]:
        if name != variable:
            monkeypatch.delenv(name)
    monkeypatch.setenv("HOME", str(tmp_path))
    store = from_url(url, config=config, retry_config={"max_retries": 0}, client_options={"allow_http": True})
    with pytest.raises(GenericError, match=r"http://127\.0\.0\.1:9/"):
        store.head("key")
