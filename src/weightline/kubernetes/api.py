"""Finding the Kubernetes API server."""

from lightkube import KubeConfig
from lightkube.core.exceptions import ConfigError

from weightline.records.reasons import Code, WeightlineError


def kube_config() -> KubeConfig:
    try:
        return KubeConfig.from_env()
    except ConfigError as error:
        message = f"cannot find the Kubernetes API; run in a Pod or set KUBECONFIG ({error})"
        raise WeightlineError(Code.BAD_CONFIG, message) from None
