from weightline.protocol.processor import take_precedence

# On a starved host the imports alone would take a minute.
take_precedence()

from weightline.controller.process import run  # noqa: E402
from weightline.protocol.config import ControllerConfig  # noqa: E402
from weightline.protocol.node import run_from_command_line  # noqa: E402

run_from_command_line(ControllerConfig, run)
