"""A browser for the console, and made-up snapshots of fleets too large to run in a test."""

import base64
import hashlib
import io
import os
import random
import re
import shutil
import ssl
import subprocess
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager
from pathlib import Path
from urllib.parse import urlsplit

import msgspec
import pytest
from cryptography import x509
from cryptography.hazmat.primitives.serialization import Encoding, PublicFormat
from matplotlib.image import imread
from playwright.sync_api import Page, expect, sync_playwright

from tests.support.clusters.local import PATIENCE_S, eventually
from tests.support.downloads import web_programs
from weightline.client import ClusterFile
from weightline.controller.api.snapshot import BurstRow, MachineRow, Snapshot, VersionRow, WorkRow
from weightline.records.reports import Phase
from weightline.records.views import ClusterView, ControllerView

CHROMIUM = shutil.which("chromium")
needs_chromium = pytest.mark.skipif(CHROMIUM is None, reason="needs chromium on the PATH")
expect.set_options(timeout=PATIENCE_S * 1000)


@contextmanager
def browser_page(
    width: int = 1440, height: int = 860, trusted: Sequence[str] = (), home: Path | None = None
) -> Iterator[Page]:
    """Fails on leaving if the page had an error, broke its security policy or left loopback.

    The browser accepts the keys that the HTTPS servers at the `trusted` URLs have now, and the authorities
    that `trust` has put into `home`.
    """
    problems: list[str] = []
    with sync_playwright() as playwright:
        no_outside = "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.*"
        keys = f"--ignore-certificate-errors-spki-list={','.join(map(_key_hash, trusted))}"
        env = os.environ | ({"HOME": str(home)} if home else {})
        browser = playwright.chromium.launch(executable_path=CHROMIUM, args=[no_outside, keys], env=env)
        page = browser.new_page(viewport={"width": width, "height": height})
        page.on("pageerror", lambda error: problems.append(str(error)))
        page.on("console", lambda line: "Policy" in line.text and problems.append(line.text))
        page.on("request", lambda sent: re.match(r"https?://127\.", sent.url) or problems.append(sent.url))
        yield page
        browser.close()
    assert problems == []


def trust(home: Path, authority: Path) -> Path:
    """Adds the authority to the browser's own store, as a user would."""
    (store := home / ".pki/nssdb").mkdir(parents=True)
    certutil = [web_programs() / "bin/certutil", "-d", f"sql:{store}"]
    subprocess.run([*certutil, "-N", "--empty-password"], check=True)
    subprocess.run([*certutil, "-A", "-t", "C,,", "-n", "authority", "-i", authority], check=True)
    return home


def _key_hash(url: str) -> str:
    address = urlsplit(url)
    certificate = ssl.get_server_certificate((address.hostname or "", address.port or 443))
    key = x509.load_pem_x509_certificate(certificate.encode()).public_key()
    digest = hashlib.sha256(key.public_bytes(Encoding.DER, PublicFormat.SubjectPublicKeyInfo)).digest()
    return base64.b64encode(digest).decode()


def answer_snapshots(page: Page, make: Callable[[], Snapshot]) -> None:
    page.route("**/v1/console?*", lambda route: route.fulfill(body=msgspec.json.encode(make())))


def made_up_snapshot(machines: int, progress: float, version: str = "llama-70b:v2") -> Snapshot:
    """Racks of 40, with 15% of the machines fetching `version`."""
    rng, size, disk = random.Random(0), 140 * 10**9, 3_800 * 10**9
    rows = []
    for i in range(machines):
        fetching, running = rng.random() < 0.15, rng.choice((0, 1, 1, 2, 4))
        done = int(size * min(1, progress * rng.uniform(0.9, 1)))
        sources = (f"gpu-{rng.randrange(machines)}",)
        work = [WorkRow(version, Phase.FETCHING, done, size, 6 * 10**9, sources, None)] if fetching else []
        state = rng.choices(["ready", "silent", "set aside"], [985, 10, 5])[0]
        used = int(disk * rng.uniform(0.6, 0.95))
        free = 8 - 2 * running
        rows.append(
            MachineRow(
                f"gpu-{i}", f"r{i // 40}", state, 8, free, disk, used, 50, running, 0, fetching, work, 3
            )
        )
    waiting = sum(row.waiting for row in rows)
    return Snapshot(
        cluster=ClusterView("c1", tuple(ControllerView(f"c{i}", "voting", "") for i in range(5)), ()),
        machine_fields=MachineRow.__struct_fields__,
        work_fields=WorkRow.__struct_fields__,
        machines=rows,
        bursts=[BurstRow(version, waiting=waiting, progress=waiting * progress, age_s=12, eta_s=11)],
        deployments=[],
        versions=[VersionRow(f"{version}.{i}", size, 300 - i, 100 - i, None) for i in range(100)],
        matching_versions=400,
        focus=None,
        detail=None,
    )


@pytest.fixture
def access(cluster):
    return ClusterFile.load(cluster.layout.cluster_file)


@pytest.fixture
def page(access):
    with browser_page() as page:
        page.goto(f"{access.api[0]}/#token={access.token}")
        expect(page.locator("#catalog")).to_contain_text("3 of 3 voting")
        yield page


def await_on_map(page, colour):
    def painted():
        pixels = (imread(io.BytesIO(page.locator("#map").screenshot()))[..., :3] * 255).round()
        return (pixels == list(bytes.fromhex(colour))).all(axis=-1).sum() > 50

    eventually(painted)
