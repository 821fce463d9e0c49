import sys
from pathlib import Path

from weightline.agent.process import run
from weightline.protocol import logs
from weightline.protocol.config import AgentConfig, load
from weightline.records.reasons import WeightlineError

if len(sys.argv) != 2:
    sys.exit("usage: python -m weightline.agent CONFIG")
try:
    config = load(sys.argv[1], AgentConfig)
    logs.configure(config.name)
    run(config, Path(sys.argv[1]))
except WeightlineError as error:
    sys.exit(str(error))
