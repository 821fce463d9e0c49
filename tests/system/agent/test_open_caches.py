"""Open bugs in who gets a shared cache, and in what is said of `{hub_cache}`."""

import tempfile
from contextlib import suppress
from pathlib import Path

import pytest
import tomli_w

from tests.support.agent.confined import shell
from tests.support.clusters.local import (
    PATIENCE_S,
    eventually,
    publish,
    restart_agent,
    sha256_of_files,
    weightline,
)
from tests.support.clusters.teams import client_with
from weightline.records.reasons import WeightlineError

RUNTIMES = {
    "converts": shell(
        "touch {cache_dir}/kernel", on_attach={"command": ["cp", "{dir}/a.bin", "{cache_dir}"]}
    ),
    "old": shell("touch {cache_dir}/made-by-old"),
    "new": shell("touch {cache_dir}/made-by-new"),
    "hub": shell("true", env={"HF_HUB_CACHE": "{hub_cache}"}),
}


@pytest.fixture(scope="module")
def lab(shared_up):
    with tempfile.NamedTemporaryFile(suffix=".toml") as file:
        Path(file.name).write_text(tomli_w.dumps({"runtimes": RUNTIMES}))
        yield shared_up(machines=1, controllers=1, runtimes=file.name)


@pytest.fixture
def client(lab):
    with lab.client() as client:
        yield client


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="`share-cache` overlooks attachments")
def test_a_shared_cache_gives_no_other_team_what_a_server_kept_of_an_adapter(lab, client, tmp_path):
    for team in "search", "ads":
        client.set_team(team)
    publish(lab, "base:1", warm=0)
    adapter = sha256_of_files(publish(lab, "search/tuned:1", warm=0))["a.bin"]
    client.wait_for_deployment(client.scale("chat", "base:1", 1, gpus=0, runtime="converts"), PATIENCE_S)
    client.wait_for_attachment("chat", client.attach("chat", "tuned", "search/tuned:1"), PATIENCE_S)
    with client_with(lab, client.make_token("ads", "publish", team="ads").token) as ads:
        with suppress(WeightlineError):
            ads.pull(client.share_cache("chat").shared_cache, tmp_path)
        assert adapter not in sha256_of_files(tmp_path).values()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the note knows only `{with.NAME}`")
def test_a_version_that_the_hub_cache_gives_is_not_said_to_be_withheld(lab):
    for version in "m:1", "draft:1":
        publish(lab, version, warm=0)
    done = weightline("start", "m:1", "--gpus", 0, "--runtime", "hub", "--with", "draft=draft:1", cluster=lab)
    done.check_returncode()
    assert "not given" not in done.stdout + done.stderr


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="an unnamed runtime matches any default")
def test_a_cache_that_one_default_runtime_made_is_not_given_to_another(lab, client):
    def make_default(runtime: str, instead_of: str) -> None:
        config = lab.layout.config("m0")
        config.write_text(config.read_text().replace(f'runtime = "{instead_of}"', f'runtime = "{runtime}"'))
        restart_agent(lab)
        eventually(lambda: client.get_machine("m0").default_runtime == runtime)

    make_default("old", instead_of="checksum")
    publish(lab, "plain:1", warm=0)
    client.wait_for_deployment(client.scale("plain", "plain:1", 1, gpus=0), PATIENCE_S)
    client.share_cache("plain")
    make_default("new", instead_of="old")
    client.wait_for_deployment(client.update_deployment("plain", replicas=2), PATIENCE_S)
    folders = [sha256_of_files(each.cache_dir) for each in client.endpoints("plain")]
    [of_new] = (names for names in folders if "made-by-new" in names)
    if "made-by-old" in of_new:
        pytest.fail("a server of `new` began with the cache of `old`")
