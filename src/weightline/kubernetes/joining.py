"""A node's side of enrolment, which needs no token.

It puts a new key in a CertificateSigningRequest, on which the API server notes the node that sent it.
The gate controller enrols that key under that node's name, and the controllers then certify it.
"""

import base64
import logging
import random
import shutil
import time
from collections.abc import Sequence
from datetime import UTC, datetime
from pathlib import Path

from cryptography import x509
from cryptography.hazmat.primitives import serialization
from cryptography.x509.oid import NameOID
from httpx2 import HTTPError
from lightkube import Client
from lightkube.models.certificates_v1 import CertificateSigningRequestSpec
from lightkube.models.meta_v1 import ObjectMeta
from lightkube.resources.certificates_v1 import CertificateSigningRequest

from weightline.common import config
from weightline.common.files import write_secret
from weightline.install.joining import renew_at_any
from weightline.kubernetes.api import kube_config
from weightline.kubernetes.node import HOST_ANNOTATION, SIGNER
from weightline.net.pki.authority import create_key, signing_request
from weightline.net.pki.identity import Credentials
from weightline.protocol.enrolment import Admission
from weightline.records.reasons import Code, WeightlineError

log = logging.getLogger(__name__)

FIRST_PAUSE_S, MOST_PAUSE_S = 0.1, 4.0


def enrol(ca_file: Path, host: str, name: str, credentials: Credentials, urls: Sequence[str]) -> Admission:
    """Waits for the gate controller. Each try has a new key, since an earlier one may have been revoked."""
    try:
        write_secret(credentials.authority, _read_authority(ca_file))
    except OSError as error:
        raise WeightlineError(Code.BAD_CONFIG, f"cannot copy {ca_file}: {error.strerror}") from None
    pem = signing_request(name, create_key(credentials.key, durable=True))
    spec = CertificateSigningRequestSpec(
        request=base64.b64encode(pem.encode()).decode(),
        signerName=SIGNER,
        usages=["client auth", "server auth"],
    )
    about = ObjectMeta(generateName=f"weightline-{name}-", annotations={HOST_ANNOTATION: host})
    request = CertificateSigningRequest(metadata=about, spec=spec)
    try:
        kube = Client(kube_config())
        _await_approval(kube, kube.create(request))
    except HTTPError as error:
        raise WeightlineError(Code.BAD_CONFIG, f"cannot ask Kubernetes to enrol this node: {error}") from None
    return renew_at_any(name, credentials, random.sample(urls, len(urls)))


def load_or_drop(path: Path) -> config.AgentConfig | None:
    """Nobody edits a node's configuration, and enrolling again replaces one that is damaged."""
    try:
        return config.load(path, config.AgentConfig) if path.exists() else None
    except WeightlineError as error:
        log.warning("this node enrols again, because its configuration is damaged: %s", error)
        path.unlink()
        return None


def drop_useless(credentials: Credentials, ca_file: Path, name: str) -> None:
    """Deletes credentials that cannot get this node into the chart's cluster, so that it enrols again."""
    if credentials.certificate.exists() and (fault := _fault_of(credentials, _read_authority(ca_file), name)):
        log.warning("this node enrols again, because %s", fault)
        shutil.rmtree(credentials.folder)


def _fault_of(credentials: Credentials, charts_authority: bytes, name: str) -> str | None:
    try:
        certificate = x509.load_pem_x509_certificate(credentials.certificate.read_bytes())
        trusted = x509.load_pem_x509_certificates(credentials.authority.read_bytes())
        key = serialization.load_pem_private_key(credentials.key.read_bytes(), None)
    except (FileNotFoundError, ValueError) as error:
        return f"its credentials are not whole: {error}"
    if certificate.public_key() != key.public_key():
        return "its certificate is for another key"
    # With it no controller could even say that its key has been revoked.
    if certificate.not_valid_after_utc < datetime.now(UTC):
        return "its certificate has expired"
    if (named := certificate.subject.get_attributes_for_oid(NameOID.COMMON_NAME)[0].value) != name:
        return f"its certificate is for the name {named!r}"
    # An older authority in the chart is one that has been replaced, and the node has its successor.
    given = x509.load_pem_x509_certificates(charts_authority)
    if not any(each in trusted for each in given) and _newest(given) >= _newest(trusted):
        return "the chart names an authority that it does not know"
    return None


def _newest(certificates: Sequence[x509.Certificate]) -> datetime:
    return max(each.not_valid_before_utc for each in certificates)


def _read_authority(ca_file: Path) -> bytes:
    try:
        x509.load_pem_x509_certificates(pem := ca_file.read_bytes())
    except (OSError, ValueError) as error:
        raise WeightlineError(Code.BAD_CONFIG, f"cannot read certificates from {ca_file}: {error}") from None
    return pem


def _await_approval(kube: Client, request: CertificateSigningRequest) -> None:
    assert request.metadata and request.metadata.name
    name, pause_s = request.metadata.name, FIRST_PAUSE_S
    log.info("waiting for the gate controller to approve the CertificateSigningRequest %s", name)
    while not (request.status and request.status.conditions):
        time.sleep(pause_s)
        request, pause_s = kube.get(CertificateSigningRequest, name), min(2 * pause_s, MOST_PAUSE_S)
    if (verdict := request.status.conditions[0]).type != "Approved":
        raise WeightlineError(Code.UNAUTHORIZED, f"this node may not enrol: {verdict.message}")
