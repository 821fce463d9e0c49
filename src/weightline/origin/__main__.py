from weightline.common.config import OriginConfig
from weightline.common.node import run_from_command_line
from weightline.origin.process import run

run_from_command_line(OriginConfig, run)
