"""Revoked credentials are listed for as long as their certificates can be valid, and no longer."""

import pytest

from tests.support.policy.scheduling import Fleet
from weightline.controller.sessions.revocations import Revocations, proved_by
from weightline.net.pki.authority import RENEWED_DAYS
from weightline.records.commands import EnrolMachine, ForgetMachines
from weightline.records.joining import DAY_S
from weightline.records.machines import Enrolment


def test_an_entry_outlasts_its_certificate_and_is_then_dropped():
    revocations, fresh = Revocations(), Revocations()
    for each in (revocations, fresh):
        each.note(Enrolment("m", None, ("undated", "dated"), {"dated": 10 * DAY_S}))
    assert revocations.update(10 * DAY_S).added == ("undated", "dated")
    assert revocations.update((11 + RENEWED_DAYS) * DAY_S) is None
    assert revocations.update(1000 * DAY_S).expired == ("dated",)
    fresh.update(1000 * DAY_S)
    assert revocations.whole() == fresh.whole()
    # The clock was wrong, and is set back.
    assert revocations.update(20 * DAY_S).added == ("dated",)


def test_the_record_of_a_name_that_is_used_again_and_again_stays_small():
    fleet = Fleet(0)
    for use in range(30):
        fleet.now += 100 * DAY_S
        fleet.submit(EnrolMachine("m", f"key-{use}"))
        fleet.submit(ForgetMachines(("m",)))
    assert fleet.catalog.enrolments["m"].revoked == ("key-26", "key-27", "key-28", "key-29")
    assert fleet.submit(EnrolMachine("m", "key-26")).refusal


@pytest.mark.parametrize(
    ("lengths", "packed"), [((16, 16), True), ((32, 32), True), ((16, 32), False), ((), True)]
)
def test_credentials_of_any_one_length_are_packed(lengths, packed):
    revocations, names = (
        Revocations(lambda content: content),
        {f"0{n}" * size: f"m{n}" for n, size in enumerate(lengths)},
    )
    for credential, name in names.items():
        revocations.note(Enrolment(name, None, revoked=(credential,)))
    revocations.update(0.0)
    whole = revocations.whole()
    assert whole.packed == packed
    assert proved_by([whole.proof], bytes) == {(name, key) for key, name in names.items()}
