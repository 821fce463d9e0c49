"""Weightline for Kubernetes Pods: a CSI driver that pins their copies, and a controller that steers them.

It needs the `kubernetes` extra.
"""

import logging
from importlib.util import find_spec

from weightline.records.reasons import Code, WeightlineError

if find_spec("lightkube") is None:
    raise WeightlineError(Code.BAD_CONFIG, "install Weightline with `pip install '.[kubernetes]'` for this")

# Otherwise the HTTP library logs every request.
logging.getLogger("httpx2").setLevel(logging.WARNING)
