"""What a controller signs, so that any controller of its cluster can believe it from whoever brings it."""

from contextlib import suppress

from cryptography import x509
from cryptography.exceptions import InvalidSignature, UnsupportedAlgorithm
from cryptography.hazmat.primitives import hashes
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.x509.oid import NameOID
from msgspec import DecodeError, msgpack

from weightline.net.pki.authority import load_key
from weightline.net.pki.identity import Credentials, Role, Signed

_PURPOSE = b"signed by a controller of Weightline\0"
_ALGORITHM = ec.ECDSA(hashes.SHA256())
_MISMATCHES = (
    DecodeError,
    InvalidSignature,
    TypeError,
    UnsupportedAlgorithm,
    ValueError,
    x509.InvalidVersion,
)


def sign(credentials: Credentials, content: bytes) -> bytes:
    signature = load_key(credentials.key).sign(_PURPOSE + content, _ALGORITHM)
    return msgpack.encode(Signed(content, credentials.certificate.read_bytes(), signature))


def read_own(credentials: Credentials, data: bytes) -> bytes:
    """Raises ValueError unless a controller of this cluster has signed it."""
    for authority in x509.load_pem_x509_certificates(credentials.authority.read_bytes()):
        with suppress(*_MISMATCHES):
            signed = msgpack.decode(data, type=Signed)
            certificate = x509.load_pem_x509_certificate(signed.certificate)
            certificate.verify_directly_issued_by(authority)
            (role,) = certificate.subject.get_attributes_for_oid(NameOID.ORGANIZATION_NAME)
            key = certificate.public_key()
            if role.value == Role.CONTROLLER and isinstance(key, ec.EllipticCurvePublicKey):
                key.verify(signed.signature, _PURPOSE + signed.content, _ALGORITHM)
                return signed.content
    raise ValueError("no controller of this cluster has signed it")
