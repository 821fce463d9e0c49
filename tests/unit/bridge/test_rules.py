"""The scaling file, and when a count may fall."""

import re
from pathlib import Path

import pytest

from tests.support.bridge.scripted import deployment
from tests.support.paths import REPOSITORY
from weightline.bridge.rules import read_scaling
from weightline.bridge.scaler import Calm
from weightline.client.fleet_file import FleetFile
from weightline.records.reasons import WeightlineError

SOUND = '''prometheus = "http://localhost:9090"
[deployments.first]
query = """
  sum(x)
"""
target = 1
max = 2
[deployments."team/second"]
'''


def test_the_guides_file_is_read(tmp_path: Path):
    (text,) = re.findall(r"```toml\n(.*?)```", (REPOSITORY / "docs/guides/bridge.md").read_text(), re.DOTALL)
    (path := tmp_path / "scaling.toml").write_text(text)
    rule = read_scaling(path).deployments["chat"]
    assert [rule.bounded(count) for count in (0, 0.1, 3, 1e300)] == [0, 1, 3, 8]


@pytest.mark.parametrize(
    ("text", "line", "cause"),
    [
        (SOUND + "min = 0", 8, "`max`"),
        (SOUND + "max = 1\nmaxx = 2", 10, "unknown field"),
        (SOUND + "min = 3\nmax = 2", 9, "above"),
        (SOUND + 'max = "2"', 9, "Expected `int`"),
        (SOUND + "max = 2\ncalm_s = nan", 10, "calm_s"),
        (SOUND + 'max = 2\nquery = "x"\ntarget = 0', 11, "> 0"),
        (SOUND + 'max = 2\nquery = "x"', 8, "both"),
        (SOUND + "max = ", 9, "Invalid value"),
        (SOUND + 'max = 1\n[deployments."a b"]\nmax = 1', 10, "not a deployment name"),
        ('\nprometheus = "localhost"', 2, "http://"),
        ('[deployments.a]\nmax = 1\nquery = "x"\ntarget = 1', 3, "prometheus"),
        ("\n[deployment.a]\nmax = 1", 2, "unknown field"),
    ],
)
def test_a_mistake_names_its_line(tmp_path: Path, text: str, line: int, cause: str):
    (path := tmp_path / "scaling.toml").write_text(text)
    with pytest.raises(WeightlineError, match=rf"line {line}\b") as raised:
        read_scaling(path)
    assert cause in str(raised.value)


def test_a_count_rises_at_once_and_falls_to_the_peak_of_a_calm_period():
    calm = Calm()
    steps = [(0, 7), (1, 1), (5, 3), (10, 1), (11, 1)]
    assert [calm.count(deployment(5), needed, 10, now) for now, needed in steps] == [7, 5, 5, 5, 3]


@pytest.mark.parametrize(
    ("seen", "needed"),
    [
        (deployment(5), None),
        (deployment(5), 5),
        (deployment(5, serving=0), 1),
        (deployment(5, unconfirmed=1), 1),
        (deployment(5, etag="another bridge's write"), 1),
    ],
)
def test_the_calm_period_begins_again(seen, needed: int | None):
    calm, after = Calm(), deployment(5, etag=seen.etag)
    assert calm.count(deployment(5), 1, 10, 0) == calm.count(seen, needed, 10, 9) == 5
    assert [calm.count(after, 1, 10, now) for now in (10, 18, 20)] == [5, 5, 1]


def test_the_quick_starts_files_fit_together():
    examples = REPOSITORY / "examples"
    (((_, name), fields),) = FleetFile(str(examples / "fleet.toml")).entries.items()
    assert read_scaling(examples / "scaling.toml").deployments[name].min == 0
    assert f"[runtimes.{fields['runtime']}]" in (examples / "runtimes-cpu.toml").read_text()
    assert f"publish {fields['version']} " in (REPOSITORY / "docs/quick-start.md").read_text()
    # The routers' test runs the guide's copy.
    settings = (examples / "traefik.yml").read_text().partition("\n")[2]
    assert settings in (REPOSITORY / "docs/guides/bridge.md").read_text()


@pytest.mark.parametrize("password", ["se/cret", "12/secret", "se[cret", "1?secret", "1#secret"])
def test_a_password_that_is_not_encoded_is_refused_and_not_shown(tmp_path: Path, password: str):
    (path := tmp_path / "scaling.toml").write_text(f'prometheus = "http://ops:{password}@host:9090"')
    with pytest.raises(WeightlineError, match="percent-encode") as raised:
        read_scaling(path)
    assert password not in str(raised.value)
