"""What the catalog knows of Kubernetes, beyond the starts that Pods own."""

from fnmatch import fnmatchcase

from weightline.records.base import Data
from weightline.records.reasons import Code, Reason
from weightline.records.starts import Owner, StartSpec

POD_RUNTIME = "(pod)"
"""The runtime in a Pod's start. Only Kubernetes nodes have it, and they have no other."""
NOT_ALLOWED = "namespace_not_allowed"
"""The cause when a Pod names a version that its namespace may not mount."""
COPY_DAMAGED = "copy_damaged"
"""The cause in a running start's reason once its pinned copy has been found damaged."""


class PodRequest(Data):
    """A Pod and the versions that it mounts. `spec.gpus` is a count, since Kubernetes picks the devices."""

    owner: Owner
    spec: StartSpec


class PodAccess(Data, tag="pod_access"):
    """Which versions the Pods of each namespace may mount. There is one, and without it none may."""

    allowed: dict[str, tuple[str, ...]] = {}
    """Patterns of versions, by pattern of namespaces. In both, `*` stands for any text."""
    name: str = "pods"

    def refusal(self, namespace: str, versions: tuple[str, ...]) -> Reason | None:
        patterns = [
            each for key, some in self.allowed.items() if fnmatchcase(namespace, key) for each in some
        ]
        for version in versions:
            if not any(fnmatchcase(version, pattern) for pattern in patterns):
                message = (
                    f"namespace {namespace} may not mount {version}; "
                    f"add it to `allowedVersions.{namespace}` in the Weightline chart's values"
                )
                return Reason(Code.FORBIDDEN, message, NOT_ALLOWED)
        return None
