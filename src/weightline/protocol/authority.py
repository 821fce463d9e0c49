"""Issuing certificates."""

import ipaddress
import secrets
from collections.abc import Sequence
from datetime import UTC, datetime, timedelta
from pathlib import Path

from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.x509.oid import ExtendedKeyUsageOID, NameOID

from weightline.protocol.files import write_secret
from weightline.protocol.identity import Credentials, Identity, Role

_PEM = serialization.Encoding.PEM


class Authority:
    """A certificate authority in a folder.

    A cluster has two: one for nodes, and one for etcd, so that no agent's certificate opens the catalog.
    """

    def __init__(self, folder: Path) -> None:
        self.pem = (folder / "ca.pem").read_bytes()
        self._certificate = x509.load_pem_x509_certificate(self.pem)
        key = serialization.load_pem_private_key((folder / "ca-key.pem").read_bytes(), None)
        assert isinstance(key, ec.EllipticCurvePrivateKey)
        self._key = key

    @classmethod
    def create(cls, folder: Path) -> "Authority":
        key = ec.generate_private_key(ec.SECP256R1())
        name = x509.Name([x509.NameAttribute(NameOID.COMMON_NAME, f"weightline {secrets.token_hex(4)}")])
        certificate = (
            _draft(name, name, key.public_key(), days=3650)
            .add_extension(x509.BasicConstraints(ca=True, path_length=0), critical=True)
            .sign(key, hashes.SHA256())
        )
        write_secret(folder / "ca-key.pem", _key_pem(key))
        write_secret(folder / "ca.pem", certificate.public_bytes(_PEM))
        return cls(folder)

    def sign(self, identity: Identity, key: ec.EllipticCurvePublicKey, hosts: Sequence[str] = ()) -> bytes:
        subject = x509.Name(
            [
                x509.NameAttribute(NameOID.ORGANIZATION_NAME, identity.role),
                x509.NameAttribute(NameOID.ORGANIZATIONAL_UNIT_NAME, identity.credential),
                x509.NameAttribute(NameOID.COMMON_NAME, identity.name),
            ]
        )
        usages = x509.ExtendedKeyUsage([ExtendedKeyUsageOID.SERVER_AUTH, ExtendedKeyUsageOID.CLIENT_AUTH])
        draft = _draft(subject, self._certificate.subject, key, days=365).add_extension(
            usages, critical=False
        )
        if hosts:
            draft = draft.add_extension(x509.SubjectAlternativeName(map(_host, hosts)), critical=False)
        return draft.sign(self._key, hashes.SHA256()).public_bytes(_PEM)

    def issue(self, folder: Path, role: Role, name: str, hosts: Sequence[str] = ()) -> Credentials:
        key = ec.generate_private_key(ec.SECP256R1())
        credentials = Credentials(folder)
        identity = Identity(role, name, secrets.token_hex(8))
        write_secret(credentials.key, _key_pem(key))
        write_secret(credentials.certificate, self.sign(identity, key.public_key(), hosts))
        write_secret(credentials.authority, self.pem)
        return credentials


def _draft(
    subject: x509.Name, issuer: x509.Name, key: ec.EllipticCurvePublicKey, days: int
) -> x509.CertificateBuilder:
    now = datetime.now(UTC)
    return x509.CertificateBuilder(
        issuer, subject, key, x509.random_serial_number(), now - timedelta(days=2), now + timedelta(days=days)
    )


def _host(host: str) -> x509.GeneralName:
    try:
        return x509.IPAddress(ipaddress.ip_address(host))
    except ValueError:
        return x509.DNSName(host)


def _key_pem(key: ec.EllipticCurvePrivateKey) -> bytes:
    return key.private_bytes(_PEM, serialization.PrivateFormat.PKCS8, serialization.NoEncryption())
