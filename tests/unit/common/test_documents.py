import pytest

from weightline.lab.blueprint import load_fleet
from weightline.records.reasons import WeightlineError

FLEET = """{"machines": 3.0, "racks": 1, "gpus": "8", "disk_bytes": 4e9, "link_bytes_per_s": "125MB/s",
 "origin_bytes_per_s": 1e9, "slow": [{"machine": 0, "link_bytes_per_s": "1 MiB/s"}]}"""


@pytest.mark.parametrize("encoding", ["utf-8", "utf-8-sig", "utf-16"])
@pytest.mark.parametrize(
    "text", [FLEET, f'{{"name": "w", "fleet": {FLEET}}}'], ids=["alone", "in a workload"]
)
def test_numbers_as_people_write_them(tmp_path, encoding, text):
    (tmp_path / "fleet.json").write_text(text, encoding)
    fleet = load_fleet(tmp_path / "fleet.json")
    assert (fleet.machines, fleet.gpus, fleet.disk_bytes) == (3, 8, 4 * 10**9)
    assert (fleet.link_of(0), fleet.link_of(1)) == (2**20, 125 * 10**6)


@pytest.mark.parametrize(
    ("old", "new", "cause"),
    [
        ("3.0", "3.5", "machines"),
        ("125MB/s", "fast", "link_bytes_per_s"),
        ("1e9", "Infinity", "Infinity"),
        ("}]}", "}],}", "line 2.*comma"),
        ('{"machines"', '// Ours\n{"machines"', "line 1.*no comments"),
        ('{"machines"', '```json\n{"machines"', "Markdown fence"),
        ('"racks"', "\u201cracks\u201d", "left double quotation mark"),
        (FLEET, "\n", "empty"),
    ],
)
def test_a_mistake_is_named(tmp_path, old, new, cause):
    (tmp_path / "fleet.json").write_text(FLEET.replace(old, new))
    with pytest.raises(WeightlineError, match=cause):
        load_fleet(tmp_path / "fleet.json")
