"""Shuts replaced controllers out of etcd, which reads a list of revoked certificates at each connection."""

from collections.abc import Iterable
from datetime import UTC, datetime

from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization

from weightline.net.pki.authority import load_key
from weightline.net.pki.identity import Credentials


def serial_of(credentials: Credentials) -> str:
    return f"{_certificate(credentials).serial_number:x}"


def revocation_list(credentials: Credentials, serials: Iterable[str]) -> bytes:
    """A list of revoked certificates, for etcd.

    It is signed with the controller's own key, since the authority's is offline and etcd checks only the
    serials.
    """
    now = datetime.now(UTC)
    revoked = [x509.RevokedCertificateBuilder(int(serial, 16), now).build() for serial in serials]
    own = _certificate(credentials)
    draft = x509.CertificateRevocationListBuilder(own.subject, now, own.not_valid_after_utc, [], revoked)
    return draft.sign(load_key(credentials.key), hashes.SHA256()).public_bytes(serialization.Encoding.DER)


def _certificate(credentials: Credentials) -> x509.Certificate:
    return x509.load_pem_x509_certificate(credentials.certificate.read_bytes())
