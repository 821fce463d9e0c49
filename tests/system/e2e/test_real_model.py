"""A model from Hugging Face, published from its snapshot folder of symbolic links."""

import pytest

from tests.support.clusters.local import sha256_of_files, weightline_json
from tests.support.downloads import MODEL, model_snapshot


@pytest.fixture
def snapshot() -> str:
    try:
        return model_snapshot()
    except OSError as error:
        pytest.skip(f"cannot download {MODEL}: {error}")


def test_every_file_arrives_intact_on_three_machines(snapshot, up):
    cluster = up(machines=3)
    expected = sha256_of_files(snapshot)
    assert "model.safetensors" in expected

    weightline_json("publish", "smollm2:135m", snapshot, "--gpus", 8, cluster=cluster)
    weightline_json("start", "smollm2:135m", "-n", 3, cluster=cluster)

    with cluster.client() as client:
        assert {file.path: file.sha256 for file in client.get_version("smollm2:135m").files} == expected
        copies = {copy.machine: sha256_of_files(copy.path) for copy in client.copies() if copy.pins}
    assert copies == dict.fromkeys(("m0", "m1", "m2"), expected)
