"""Parts cross between sites as versions do."""

from pathlib import Path

from tests.support.clusters.local import eventually, sha256_of_files, write_model
from tests.support.clusters.sites import run_in

SIZES = {"common.dat": 2_000_000, "r0.dat": 1_000_000, "r1.dat": 1_000_000}


def test_a_site_gets_each_part_from_another_while_the_origin_is_away(up, tmp_path):
    lab = up(sites=2, controllers=1, machines=2)
    files = sha256_of_files(write_model(tmp_path, SIZES))
    with lab.client("s0") as first, lab.client("s1") as second:
        first.publish("big:1", tmp_path, part="r{rank}.dat", warm=0)
        run_in(first, "big:1")
        eventually(lambda: first.get_version("big:1").copies)
        lab.fault("kill", "origin")
        members = run_in(second, "big:1").members
    eventually(lambda: not any(Path(member.model_dir).is_symlink() for member in members))
    assert [sha256_of_files(member.model_dir) for member in members] == [
        {path: files[path] for path in ("common.dat", own)} for own in ("r0.dat", "r1.dat")
    ]
