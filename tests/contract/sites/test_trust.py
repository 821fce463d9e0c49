"""Each site's authority vouches for that site's controllers, and for nothing else."""

import ssl
from contextlib import suppress

import pytest

from weightline.net.pki.authority import Authority
from weightline.net.pki.identity import Identity, Role
from weightline.net.pki.site_trust import Reception, SiteTrust, visitor

SECRET = b"an invitation's"


class Sites:
    """`home` listens."""

    def __init__(self, folder):
        self._folder = folder
        self._authorities = {name: Authority.create(folder / name) for name in ("home", "far", "rented")}
        self.pems = {name: each.pem.decode() for name, each in self._authorities.items()}
        self.pems["+invited"] = self.trust_of("home").authority_of(SECRET)
        self.reception = Reception(
            self._authorities["home"].issue(folder / "listener", Role.CONTROLLER, "c0")
        )
        self.reception.admit({name: pem for name, pem in self.pems.items() if name != "home"} | {"odd": "é"})

    def trust_of(self, site, role=Role.CONTROLLER):
        return SiteTrust(self._authorities[site].issue(self._folder / site / role, role, "c1"))

    def identity_for(self, context):
        there, back = ssl.MemoryBIO(), ssl.MemoryBIO()
        caller, listener = context.wrap_bio(back, there), self.reception.context.wrap_bio(there, back, True)
        for end in (caller, listener, caller):
            with suppress(ssl.SSLWantReadError):
                end.do_handshake()
        listener.do_handshake()
        return Identity.of_certificate({"subject": Reception.subject_of(listener)})

    def call(self, site, claiming, role=Role.CONTROLLER, expecting="home"):
        return self.identity_for(self.trust_of(site, role).context_for(claiming, self.pems[expecting]))


@pytest.fixture
def sites(tmp_path):
    return Sites(tmp_path)


def test_another_sites_controller_is_a_visitor_and_its_machine_is_nobody(sites):
    assert sites.call("far", "far") == visitor("far", sites.pems["far"])
    assert sites.call("far", "far", Role.AGENT) == visitor("", "")
    assert sites.call("home", "anything").role is Role.CONTROLLER


@pytest.mark.parametrize("claiming", ["far", "home", "+invited", "odd", "unheard-of"])
def test_a_site_passes_for_no_other(sites, claiming):
    with pytest.raises(ssl.SSLError):
        sites.call("rented", claiming)


def test_a_caller_takes_no_site_for_another(sites):
    with pytest.raises(ssl.SSLCertVerificationError):
        sites.call("rented", "rented", expecting="far")


def test_only_the_secret_answers_an_invitation(sites):
    def call(secret):
        return sites.identity_for(sites.trust_of("far").context_with(secret, "+invited", sites.pems["home"]))

    assert call(SECRET) == visitor("+invited", sites.pems["+invited"])
    with pytest.raises(ssl.SSLError):
        call(b"another")
