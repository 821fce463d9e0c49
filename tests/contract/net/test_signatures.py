"""A controller believes what another of its cluster has signed, and nothing else."""

from pathlib import Path

import pytest

from weightline.net.pki.authority import Authority
from weightline.net.pki.identity import Role
from weightline.net.pki.signatures import read_own, sign


def test_only_the_word_of_the_clusters_own_controllers_is_read(tmp_path: Path) -> None:
    own, other = (Authority.create(tmp_path / name) for name in ("own", "other"))
    c0, c1 = (own.issue(tmp_path / name, Role.CONTROLLER, name) for name in ("c0", "c1"))
    machine = own.issue(tmp_path / "m0", Role.AGENT, "m0")
    stranger = other.issue(tmp_path / "stranger", Role.CONTROLLER, "c1")
    signed = sign(c1, b"the fleet")
    assert read_own(c0, signed) == b"the fleet"
    for refused in (
        sign(machine, b"x"),
        sign(stranger, b"x"),
        signed.replace(b"the fleet", b"its fleet"),
        signed[:-9],
        b"",
    ):
        with pytest.raises(ValueError, match="no controller of this cluster"):
            read_own(c0, refused)
