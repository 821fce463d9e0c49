"""On PYTHONPATH, this shrinks a controller's quota of 8 GiB, for which there is no setting."""

import os
import sys

if any(argument.endswith("controller") for argument in sys.orig_argv):
    from weightline.etcd.supervisor.upkeep import Limits

    _, *other_defaults = Limits.__init__.__defaults__
    Limits.__init__.__defaults__ = (int(os.environ["FAULT_QUOTA_BYTES"]), *other_defaults)
