"""A restored catalog opens with the keys that enrolled since its backup, so that `forget` revokes them."""

from unittest.mock import AsyncMock, Mock

import pytest

from tests.support.agent.scene import SPEC
from tests.support.catalog.replicas import Replicas, back_up, until
from tests.support.policy.scheduling import Fleet
from weightline.catalog import operations
from weightline.controller.sessions.agents import AgentSessions
from weightline.etcd.lasting import facts_in
from weightline.policy.state import CatalogState
from weightline.protocol.messages import Hello
from weightline.records import commands
from weightline.records.catalog import STILL_RECOVERING
from weightline.records.machines import Enrolment
from weightline.records.reasons import WeightlineError


@pytest.mark.parametrize(
    ("in_backup", "revoked"),
    [
        (Enrolment("another", "key"), ()),
        (Enrolment("late", None, ("first",)), ("first",)),
        (Enrolment("late", "first"), ("first",)),
        (Enrolment("late", None, released_key="first", unheard=True), ()),
    ],
)
async def test_forget_revokes_a_later_key_as_soon_as_the_catalog_opens(
    replicas: Replicas, in_backup: Enrolment, revoked: tuple[str, ...]
) -> None:
    await replicas.write(in_backup)
    backup, catalog = await back_up(replicas), replicas.catalogs["c0"]
    await replicas.notes("c0")
    generation = catalog.generation
    facts = facts_in("", [Enrolment("late", "second", revoked, for_pods=True)])
    await operations.restore(catalog, backup, generation, (), lasting=facts)
    await until(lambda: catalog.generation > generation)
    await replicas.notes("c0")
    opened = catalog.state.enrolments["late"]
    assert opened.for_pods and opened.unheard and not opened.is_awaited

    fleet = Fleet(1)
    fleet.catalog.apply(opened)
    fleet.fail_over()
    assert not fleet.submit(commands.DeclareDead(("late",))).refusal
    assert not fleet.submit(commands.ForgetMachines(("late",))).refusal
    expected = {"first", "second"} if in_backup.name == "late" else {"second"}
    assert set(fleet.catalog.enrolments["late"].revoked) == expected
    assert fleet.submit(commands.EnrolMachine("late", "second", was_lost=True)).refusal


async def test_a_machine_that_was_given_up_after_a_takeover_is_not_awaited_again(replicas: Replicas) -> None:
    await replicas.write(given_up := Enrolment("gone", None, released_key="lost"))
    backup, catalog = await back_up(replicas), replicas.catalogs["c0"]
    await replicas.notes("c0")
    await operations.restore(catalog, backup, generation := catalog.generation, ())
    await until(lambda: catalog.generation > generation)
    await replicas.notes("c0")
    assert (given_up.is_awaited, catalog.state.enrolments["gone"].is_awaited) == (False, False)


@pytest.mark.parametrize("recovering", [True, False])
async def test_a_name_that_was_just_forgotten_takes_no_unknown_key_until_the_origin_is_read(
    recovering,
) -> None:
    state, submit = CatalogState(), AsyncMock()
    state.apply(Enrolment("late", None, ("first",), forgotten_in=7))
    sessions = AgentSessions(
        Mock(), Mock(state=state, generation=7, recovering=recovering), Mock(), Mock(), submit
    )
    session = Mock(**{"channel.peer.credential": "second"})
    session.name = "late"
    with pytest.raises(WeightlineError) as refusal:
        await sessions._register(session, Hello("process", 0, 0, SPEC))
    assert (submit.called, refusal.value.reason == STILL_RECOVERING) == (not recovering, recovering)
