"""Certificates that are signed under a wrong clock."""

import time
from datetime import UTC, datetime, timedelta
from queue import SimpleQueue
from types import SimpleNamespace

import pytest
from cryptography import x509

from tests.support.clusters.local import PATIENCE_S
from weightline.install import renewal
from weightline.net.pki import authority
from weightline.net.pki.identity import Role


@pytest.mark.parametrize("days_ahead", [-300, 8, 300])
def test_a_signer_whose_clock_is_months_off_still_signs_valid_certificates(tmp_path, monkeypatch, days_ahead):
    signer, now = authority.Authority.create(tmp_path / "authority"), datetime.now(UTC)
    monkeypatch.setattr(authority, "datetime", SimpleNamespace(now=lambda _: now + timedelta(days_ahead)))
    issued = signer.issue(tmp_path / "c0", Role.CONTROLLER, "c0")
    certificate = x509.load_pem_x509_certificate(issued.certificate.read_bytes())
    assert certificate.not_valid_before_utc < now < certificate.not_valid_after_utc


def test_setting_the_clock_renews_at_once(monkeypatch):
    clock = SimpleNamespace(time=lambda: 0.0, monotonic=time.monotonic, sleep=time.sleep)
    monkeypatch.setattr(renewal, "time", clock)
    renewed_at = SimpleQueue()
    renewal.keep_renewing(lambda: renewed_at.put(clock.time()))
    assert renewed_at.get(timeout=PATIENCE_S) == 0
    clock.time = time.time
    assert renewed_at.get(timeout=PATIENCE_S) > 0
