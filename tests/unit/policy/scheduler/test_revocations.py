"""A revocation ends each token that its name has had so far, wherever that turns up, and no later one."""

import pytest

from tests.support.policy.queueing import QueueFleet
from weightline.etcd.lasting import Lasting
from weightline.etcd.reconciling import reconcile
from weightline.policy.state import CatalogState
from weightline.records.commands import HearRulings, MakeToken, RevokeToken
from weightline.records.teams import NamedToken


def make(site: QueueFleet, secret: str, name: str = "ci") -> None:
    assert not site.submit(MakeToken(NamedToken(secret, name, "start"), None)).refusal


def tell(teller: QueueFleet, hearer: QueueFleet) -> None:
    hearer.submit(HearRulings((), facts=tuple(teller.catalog.tokens.values())))


def valid(state: CatalogState) -> set[str]:
    return {token.name for token in state.tokens.values() if not token.revoked}


@pytest.mark.parametrize("rotator_tells_first", [False, True])
def test_it_ends_a_token_that_its_site_had_yet_to_hear_of(rotator_tells_first):
    rotator, revoker = sites = QueueFleet(1), QueueFleet(1)
    make(rotator, "old")
    tell(rotator, revoker)
    rotator.submit(RevokeToken("ci"))
    make(rotator, "new")
    make(rotator, "unrelated", "other")
    revoker.run(60)
    revoker.submit(RevokeToken("ci"))
    first, second = sites if rotator_tells_first else reversed(sites)
    for teller, hearer in (first, second), (second, first):
        tell(teller, hearer)
        assert valid(hearer.catalog) - {"unrelated"} == set()
    make(rotator, "by a clock that is behind")
    tell(rotator, revoker)
    assert valid(revoker.catalog) == valid(rotator.catalog) == {"unrelated", "by a clock that is behind"}


def test_it_ends_a_token_that_only_a_backup_has():
    site, backup = QueueFleet(1), CatalogState()
    make(site, "old")
    backup.apply(NamedToken("new", "ci", "start", made_at=site.now + 1))
    site.run(2)
    site.submit(RevokeToken("ci"))
    for change in list(reconcile(backup, Lasting("c", revoked_tokens=site.catalog.tokens), None, site.now)):
        backup.apply(change)
    assert len(backup.tokens) == 2 and not valid(backup)
