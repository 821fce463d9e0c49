"""The fault suite for standby replicas. docs/concepts/promises.md says what it checks."""

import sys

from tests.support.faults.aimed import commands
from tests.support.faults.reloads.load import runtimes
from tests.support.faults.standbys.checks import judge
from tests.support.faults.standbys.load import StandbyLoad, disturb

sys.exit(commands(__package__, __doc__, 4, "20MB/s", runtimes, disturb, StandbyLoad, judge)())
