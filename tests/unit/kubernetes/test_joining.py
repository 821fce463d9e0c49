"""Which saved credentials a node keeps."""

import time
from pathlib import Path

import pytest

from weightline.kubernetes.joining import drop_useless, load_or_drop
from weightline.net.pki.authority import Authority, create_key
from weightline.net.pki.identity import Role
from weightline.records.reasons import WeightlineError


@pytest.mark.parametrize(
    "fault", [None, "no key", "other key", "no authority", "renamed", "reinstalled", "expired"]
)
def test_credentials_that_cannot_work_are_dropped(tmp_path: Path, fault: str | None) -> None:
    days = -1 if fault == "expired" else 1
    credentials = Authority.create(tmp_path / "chart").issue(tmp_path / "own", Role.AGENT, "n1", days=days)
    match fault:
        case "no key":
            credentials.key.unlink()
        case "other key":
            create_key(credentials.key)
        case "no authority":
            credentials.authority.write_text("")
        case "reinstalled":
            Authority.create(tmp_path / "chart")
    drop_useless(credentials, tmp_path / "chart/ca.pem", "n2" if fault == "renamed" else "n1")
    assert credentials.certificate.exists() == (fault is None)


def test_a_chart_with_a_replaced_or_unreadable_authority_costs_no_key(tmp_path: Path) -> None:
    Authority.create(tmp_path / "chart")
    time.sleep(1.1)  # Certificates are dated in whole seconds.
    credentials = Authority.create(tmp_path / "successor").issue(tmp_path / "own", Role.AGENT, "n1")
    drop_useless(credentials, tmp_path / "chart/ca.pem", "n1")
    (tmp_path / "chart/ca.pem").write_text("")
    with pytest.raises(WeightlineError, match="cannot read certificates"):
        drop_useless(credentials, tmp_path / "chart/ca.pem", "n1")
    assert credentials.certificate.exists()


@pytest.mark.parametrize("content", [b"", b"\0" * 100, b'name = "n'])
def test_a_damaged_configuration_is_dropped(tmp_path: Path, content: bytes) -> None:
    (path := tmp_path / "config.toml").write_bytes(content)
    assert load_or_drop(path) is None and not path.exists()
