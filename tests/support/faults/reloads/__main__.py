"""The fault suite for reloads and prestarts. docs/concepts/promises.md says what it checks."""

import sys

from tests.support.faults.aimed import commands
from tests.support.faults.reloads.checks import judge
from tests.support.faults.reloads.load import ReloadLoad, runtimes
from tests.support.faults.reloads.nemesis import disturb

sys.exit(commands(__package__, __doc__, 6, "4MB/s", runtimes, disturb, ReloadLoad, judge)())
