"""A deployment whose only room is where it has failed goes where it has failed least."""

import pytest

from tests.support.policy.scheduling import Fleet
from weightline.records.commands import SetDuty
from weightline.records.machines import Duty
from weightline.records.starts import StartSpec, State


@pytest.mark.parametrize("sound", [0, 1, 2])
@pytest.mark.parametrize("machines", [3, 4])
def test_a_sound_machine_is_tried_again_when_the_others_end_every_server(sound, machines):
    fleet = Fleet(machines, 2)
    fleet.publish("a:1")
    names = sorted(fleet.catalog.machines)
    hit = names.pop(sound)
    killers = tuple(names[:-1])
    fleet.submit(SetDuty(killers, Duty.CORDONED))
    fleet.scale(StartSpec("a:1", 1), 4)
    fleet.run(30)
    fleet.submit(SetDuty(killers, Duty.ACTIVE))
    once = {start.name for start in fleet.running() if start.machine == hit}
    fleet.breaks = lambda s: (
        s.name in once or (s.machine in killers and s.state is State.RUNNING and fleet.age_s(s) > 5)
    )
    fleet.run(120)
    assert sorted(start.machine for start in fleet.running()) == sorted([hit, names[-1]] * 2)
