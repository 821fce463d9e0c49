import sys

from weightline.origin.process import run
from weightline.protocol.config import OriginConfig, load
from weightline.records.reasons import WeightlineError

if len(sys.argv) != 2:
    sys.exit("usage: python -m weightline.origin CONFIG")
try:
    run(load(sys.argv[1], OriginConfig))
except WeightlineError as error:
    sys.exit(str(error))
