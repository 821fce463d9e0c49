import sys
from pathlib import Path

from weightline.agent.process import run
from weightline.common.config import AgentConfig
from weightline.common.node import run_from_command_line

run_from_command_line(AgentConfig, lambda config: run(config, Path(sys.argv[1])))
