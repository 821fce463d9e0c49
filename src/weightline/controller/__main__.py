from weightline.controller.process import run
from weightline.protocol.config import ControllerConfig
from weightline.protocol.node import run_from_command_line

run_from_command_line(ControllerConfig, run)
