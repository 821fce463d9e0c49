"""Issuing certificates."""

import hashlib
import hmac
import ipaddress
import secrets
from collections.abc import Sequence
from contextlib import suppress
from datetime import UTC, datetime, timedelta
from pathlib import Path

from cryptography import x509
from cryptography.exceptions import UnsupportedAlgorithm
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.x509.oid import ExtendedKeyUsageOID, NameOID

from weightline.common.files import write_secret
from weightline.net.pki.identity import Credentials, Identity, Role
from weightline.records.reasons import Code, WeightlineError

AUTHORITY_DAYS = 3650
RENEWED_DAYS = 365
# The signer's clock may be ahead as well as behind. Apple's clients refuse a span of over 825 days.
_BACKDATED = timedelta(days=365)
# Without any host in a certificate, TLS clients take its common name for one. A machine could then
# enrol under a controller's host name and pose as the API.
_NO_HOST = "node.weightline.invalid"
_PEM = serialization.Encoding.PEM


class Authority:
    """A certificate authority in a folder.

    A cluster has two: one for nodes, and one for etcd, so that no agent's certificate opens the catalog.
    """

    def __init__(self, folder: Path) -> None:
        self.pem = (folder / "ca.pem").read_bytes()
        self._certificate = x509.load_pem_x509_certificate(self.pem)
        self._key = load_key(folder / "ca-key.pem")
        self.also_trusted = b""
        """While it is being replaced: the authority before or after it."""
        with suppress(FileNotFoundError):
            self.also_trusted = (folder / "also-trusted.pem").read_bytes()

    @property
    def trusted(self) -> bytes:
        return self.pem + self.also_trusted

    @property
    def expires_at(self) -> float:
        return self._certificate.not_valid_after_utc.timestamp()

    def secret_for(self, purpose: str) -> bytes:
        """32 bytes that only the holders of this authority's key can know."""
        number = self._key.private_numbers().private_value
        return hmac.digest(str(number).encode(), purpose.encode(), "sha256")

    @classmethod
    def create(cls, folder: Path) -> "Authority":
        write_secret(folder / "ca.pem", _self_signed(create_key(folder / "ca-key.pem"), secrets.token_hex(4)))
        return cls(folder)

    @classmethod
    def of_secret(cls, secret: bytes) -> "Authority":
        """One with no folder, which anyone who knows the secret can make again."""
        authority = cls.__new__(cls)
        number = int.from_bytes(hashlib.sha256(b"authority" + secret).digest()[:31])
        authority._key = ec.derive_private_key(number + 1, ec.SECP256R1())
        authority.pem, authority.also_trusted = _self_signed(authority._key, "invitation"), b""
        authority._certificate = x509.load_pem_x509_certificate(authority.pem)
        return authority

    def copy_to(self, folder: Path) -> None:
        write_secret(folder / "ca.pem", self.pem)
        write_secret(folder / "ca-key.pem", _key_pem(self._key))
        write_secret(folder / "also-trusted.pem", self.also_trusted)

    def sign(
        self,
        role: Role,
        name: str,
        key: ec.EllipticCurvePublicKey,
        hosts: Sequence[str] = (),
        days: int = RENEWED_DAYS,
    ) -> bytes:
        identity = Identity(role, name, credential_of(name, key))
        subject = x509.Name(
            [
                x509.NameAttribute(NameOID.ORGANIZATION_NAME, identity.role),
                x509.NameAttribute(NameOID.ORGANIZATIONAL_UNIT_NAME, identity.credential),
                x509.NameAttribute(NameOID.COMMON_NAME, identity.name),
            ]
        )
        usages = x509.ExtendedKeyUsage([ExtendedKeyUsageOID.SERVER_AUTH, ExtendedKeyUsageOID.CLIENT_AUTH])
        issuer = x509.AuthorityKeyIdentifier.from_issuer_public_key(self._key.public_key())
        return (
            _draft(subject, self._certificate.subject, key, days)
            .add_extension(usages, critical=False)
            .add_extension(issuer, critical=False)
            .add_extension(x509.SubjectAlternativeName(map(_host, hosts or [_NO_HOST])), critical=False)
            .sign(self._key, hashes.SHA256())
            .public_bytes(_PEM)
        )

    def issue(
        self, folder: Path, role: Role, name: str, hosts: Sequence[str] = (), days: int = RENEWED_DAYS
    ) -> Credentials:
        credentials = Credentials(folder)
        key = create_key(credentials.key)
        write_secret(credentials.certificate, self.sign(role, name, key.public_key(), hosts, days))
        write_secret(credentials.authority, self.trusted)
        return credentials


def credential_of(name: str, key: ec.EllipticCurvePublicKey) -> str:
    """The id of a node's credential.

    It is a hash and not random, so that a repeated enrolment and a renewal are the same request.
    """
    encoded = key.public_bytes(serialization.Encoding.DER, serialization.PublicFormat.SubjectPublicKeyInfo)
    return hashlib.sha256(encoded + name.encode()).hexdigest()[:32]


def create_key(path: Path, *, durable: bool = False) -> ec.EllipticCurvePrivateKey:
    key = ec.generate_private_key(ec.SECP256R1())
    write_secret(path, _key_pem(key), durable=durable)
    return key


def load_key(path: Path) -> ec.EllipticCurvePrivateKey:
    try:
        key = serialization.load_pem_private_key(path.read_bytes(), None)
    except ValueError:
        key = None
    if not isinstance(key, ec.EllipticCurvePrivateKey):
        raise WeightlineError(Code.BAD_CONFIG, f"{path} is damaged, or is not a key that Weightline made")
    return key


def signing_request(name: str, key: ec.EllipticCurvePrivateKey) -> str:
    subject = x509.Name([x509.NameAttribute(NameOID.COMMON_NAME, name)])
    request = x509.CertificateSigningRequestBuilder().subject_name(subject).sign(key, hashes.SHA256())
    return request.public_bytes(_PEM).decode()


def read_signing_request(pem: str) -> tuple[str, ec.EllipticCurvePublicKey]:
    """The name asked for, and a key that the sender has proved to hold. Nothing else in it is trusted."""
    try:
        request = x509.load_pem_x509_csr(pem.encode())
        (name,) = request.subject.get_attributes_for_oid(NameOID.COMMON_NAME)
        key = request.public_key()
        if isinstance(key, ec.EllipticCurvePublicKey) and key.key_size >= 256 and request.is_signature_valid:
            return str(name.value), key
    except (ValueError, UnsupportedAlgorithm, x509.InvalidVersion):
        pass
    raise WeightlineError(Code.BAD_REQUEST, "not a signing request with one name, signed by its P-256 key")


def _self_signed(key: ec.EllipticCurvePrivateKey, label: str) -> bytes:
    name = x509.Name([x509.NameAttribute(NameOID.COMMON_NAME, f"weightline {label}")])
    signs_only = x509.KeyUsage(False, False, False, False, False, True, True, False, False)
    certificate = (
        _draft(name, name, key.public_key(), AUTHORITY_DAYS)
        .add_extension(x509.BasicConstraints(ca=True, path_length=0), critical=True)
        .add_extension(signs_only, critical=True)
        .add_extension(x509.SubjectKeyIdentifier.from_public_key(key.public_key()), critical=False)
        .sign(key, hashes.SHA256())
    )
    return certificate.public_bytes(_PEM)


def _draft(
    subject: x509.Name, issuer: x509.Name, key: ec.EllipticCurvePublicKey, days: int
) -> x509.CertificateBuilder:
    now = datetime.now(UTC)
    return x509.CertificateBuilder(
        issuer, subject, key, x509.random_serial_number(), now - _BACKDATED, now + timedelta(days=days)
    )


def _host(host: str) -> x509.GeneralName:
    try:
        return x509.IPAddress(ipaddress.ip_address(host))
    except ValueError:
        return x509.DNSName(host)


def _key_pem(key: ec.EllipticCurvePrivateKey) -> bytes:
    return key.private_bytes(_PEM, serialization.PrivateFormat.PKCS8, serialization.NoEncryption())
