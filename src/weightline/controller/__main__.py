from weightline.common.priority import raise_priority

# On a starved host the imports alone would take a minute.
raise_priority()

from weightline.common.config import ControllerConfig  # noqa: E402
from weightline.common.node import run_from_command_line  # noqa: E402
from weightline.controller.process import run  # noqa: E402

run_from_command_line(ControllerConfig, run)
