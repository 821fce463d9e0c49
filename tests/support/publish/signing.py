"""Signing with the real `model_signing`, by a key, which needs no network."""

from pathlib import Path

import model_signing
from cryptography.hazmat.primitives import serialization as forms
from cryptography.hazmat.primitives.asymmetric import ec


def new_key(path: Path, curve: type[ec.EllipticCurve] = ec.SECP256R1) -> Path:
    """Returns the public key's file. The private one lies beside it."""
    key, pem = ec.generate_private_key(curve()), forms.Encoding.PEM
    path.with_suffix(".key").write_bytes(
        key.private_bytes(pem, forms.PrivateFormat.PKCS8, forms.NoEncryption())
    )
    path.write_bytes(key.public_key().public_bytes(pem, forms.PublicFormat.SubjectPublicKeyInfo))
    return path


def sign(model: Path | str, key: Path, hashing: model_signing.hashing.Config | None = None) -> Path:
    """`model` is a folder, or the one file of a model."""
    signer = model_signing.signing.Config().use_elliptic_key_signer(private_key=key.with_suffix(".key"))
    folder = Path(model) if Path(model).is_dir() else Path(model).parent
    signer.set_hashing_config(hashing or model_signing.hashing.Config()).sign(model, folder / "model.sig")
    return folder
