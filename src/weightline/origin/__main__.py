from weightline.origin.process import run
from weightline.protocol.config import OriginConfig
from weightline.protocol.node import run_from_command_line

run_from_command_line(OriginConfig, run)
