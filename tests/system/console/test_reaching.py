"""The console of a real cluster, in a browser that checks certificates, directly and through nginx."""

from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import pytest
from playwright.sync_api import Error, expect

from tests.support.clusters.console import browser_page, needs_chromium, trust
from tests.support.clusters.real import real_cluster
from tests.support.downloads import web_programs
from tests.support.publish.stores import free_port, serving
from weightline.client import ClusterFile
from weightline.net.pki.authority import Authority
from weightline.net.pki.identity import Role

pytestmark = needs_chromium


@pytest.fixture(scope="module")
def real():
    with real_cluster() as real:
        yield real


@pytest.fixture
def access(real):
    return ClusterFile.load(real.setup / "cluster.json")


@contextmanager
def proxy(folder: Path, path: str, controller: str) -> Iterator[str]:
    """It has a certificate from an authority of its own, which is `ca.pem` in the folder."""
    port, own = free_port(), Authority.create(folder).issue(folder, Role.CONTROLLER, "proxy", ["127.0.0.1"])
    scratch = "".join(
        f"{each}_temp_path {each};" for each in ("client_body", "proxy", "fastcgi", "uwsgi", "scgi")
    )
    (folder / "nginx.conf").write_text(f"""
        daemon off; master_process off; pid pid; error_log stderr; events {{}}
        http {{
            access_log off; root absent; {scratch}
            server {{
                listen 127.0.0.1:{port} ssl;
                ssl_certificate {own.certificate};
                ssl_certificate_key {own.key};
                location {path}/ {{ proxy_pass {controller}/; proxy_ssl_protocols TLSv1.3; }}
            }}
        }}""")
    with serving(
        [web_programs() / "sbin/nginx", "-p", folder, "-c", "nginx.conf", "-e", "stderr"], port, folder
    ):
        yield f"https://127.0.0.1:{port}{path}"


def test_a_browser_needs_only_the_clusters_authority_for_every_controller(real, access, tmp_path):
    with browser_page(home=tmp_path) as page, pytest.raises(Error, match="ERR_CERT_AUTHORITY_INVALID"):
        page.goto(access.api[0])
    with browser_page(home=trust(tmp_path / "home", Path(access.ca_file))) as page:
        for url in access.api:
            page.goto(f"{url}/#token={access.token}")
            expect(page.locator("#catalog")).to_contain_text("3 of 3 voting")
        page.route(f"{url}/v1/**", lambda route: route.abort())
        expect(page.locator("#notices")).to_contain_text("so it reads from")


@pytest.mark.parametrize("path", ["", "/tools/weightline"])
def test_it_works_behind_a_proxy_and_gives_its_token_to_nobody_else(real, access, tmp_path, path):
    asked = []
    with (
        proxy(tmp_path, path, access.api[0]) as url,
        browser_page(home=trust(tmp_path, tmp_path / "ca.pem")) as page,
    ):
        page.on("request", lambda request: asked.append(request.url))
        for entrance in ("/", "/console", "/console/"):
            page.goto(f"{url}{entrance}#view=starts&token={access.token}")
            expect(page.locator("#start-list")).to_contain_text("No start")
            expect(page.locator("#catalog")).to_contain_text("3 of 3 voting")
        real.stop("c0")
        try:
            expect(page.locator("#notices")).to_contain_text("Not live")
            expect(page.locator("#notices a")).to_have_count(3)
        finally:
            real.start("controller", "c0")
        expect(page.locator("#notices")).not_to_contain_text("Not live")
    assert [each for each in asked if not each.startswith(f"{url}/")] == []
