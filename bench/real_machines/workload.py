"""Prints a workload of one cold burst of whole-machine replicas, for `weightline bench --cluster`."""

import argparse
from random import Random

import msgspec

from weightline.lab.workloads.model import Fleet, StartEvent, Workload
from weightline.lab.workloads.parts import make_model
from weightline.records.units import parse_bytes, parse_rate

GPUS = 8
HOLD_S = 3600.0
"""No replica may end while another waits, or that one would find a warm machine."""


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("name", help="of the model, which strike.py can wait for")
    parser.add_argument("--replicas", type=int, default=300)
    parser.add_argument("--size", type=parse_bytes, default="500MB")
    parser.add_argument("--link", type=parse_rate, default="100Mbit/s", help="only for working out the floor")
    options = parser.parse_args()
    fleet = Fleet(options.replicas, 1, GPUS, 2 * options.size, options.link, 4 * options.link)
    model = make_model(f"{options.name}:1", options.size, GPUS, Random(), warm=0)
    burst = StartEvent(0.0, model.version, options.replicas, HOLD_S)
    print(msgspec.json.encode(Workload(options.name, fleet, (model,), (burst,))).decode())


if __name__ == "__main__":
    main()
