"""Which commands a leader takes, and in what order."""

from types import SimpleNamespace

from weightline.controller.clock import Clock
from weightline.controller.leader.term import MAX_BATCH_COMMANDS, Term
from weightline.controller.messages import Submit
from weightline.etcd.supervisor.upkeep import Limits
from weightline.policy.scheduler.scheduler import Step
from weightline.policy.state import CatalogState
from weightline.records.catalog import Fence
from weightline.records.commands import ChangeDeployment, CreateStarts, Outcome, StopStarts
from weightline.records.deployments import Deployment, DeploymentChanges, RollLimits
from weightline.records.reasons import Code, Reason
from weightline.records.starts import StartSpec


async def test_a_nearly_full_catalog_refuses_new_starts_and_takes_stops():
    catalog = SimpleNamespace(generation=1, format=2, limits=Limits(), shortage="nearly full")
    scheduler = SimpleNamespace(state=CatalogState(), submit=lambda *_: Outcome())
    term = Term(Fence("c0", 1, 0), Clock(), catalog, scheduler, lambda _: None)
    start, stop = (
        term._apply_once(Submit(0, "key", command), {}, []).refusal
        for command in (CreateStarts("k", StartSpec("m:1"), 1), StopStarts(("s-1",)))
    )
    assert (start.code, start.cause, stop) == (Code.OVERLOADED, "catalog_full", None)


async def test_a_nearly_full_catalog_lets_a_patch_change_a_deployment_but_not_make_one():
    catalog = SimpleNamespace(generation=1, format=2, limits=Limits(), shortage="nearly full")
    (state := CatalogState()).apply(Deployment("old", StartSpec("m:1"), 1, RollLimits(), 0.0))
    scheduler = SimpleNamespace(state=state, submit=lambda *_: Outcome(refusal=Reason(Code.CONFLICT, "seen")))
    term = Term(Fence("c0", 1, 0), Clock(), catalog, scheduler, lambda _: None)
    patches = (ChangeDeployment(name, DeploymentChanges(replicas=1), create=True) for name in ("new", "old"))
    new, old = (term._apply_once(Submit(0, "key", patch), {}, []).refusal for patch in patches)
    assert (new.cause, old.message) == ("catalog_full", "seen")


async def test_a_modest_caller_passes_a_flood_whose_own_order_is_kept():
    scheduler = SimpleNamespace(liveness=SimpleNamespace(settled=True), state=CatalogState())
    term = Term(
        Fence("c0", 1, 0), None, SimpleNamespace(generation=1, limits=Limits()), scheduler, lambda _: None
    )
    flood = [f"flood-{number}" for number in range(MAX_BATCH_COMMANDS + 100)]
    for number, key in enumerate([*flood, "modest"]):
        backlog = 10_000 if key in flood else 0
        term.submit(Submit(number, key, CreateStarts(key, StartSpec("m:1"), 1), backlog), lambda *_: None)
    batches = [[waiting.submit.key for waiting in term._take_commands()] for _ in range(2)]
    assert batches[0] + batches[1] == ["modest", *flood]


async def test_a_leader_that_stays_behind_refuses_old_requests_for_starts_but_answers_repeats_and_stops():
    host = SimpleNamespace(now=0.0)

    def decide_slowly(*_):
        host.now += 1.0
        return Outcome()

    catalog = SimpleNamespace(generation=1, format=2, limits=Limits(), shortage=None)
    scheduler = SimpleNamespace(
        state=CatalogState(), submit=decide_slowly, step=lambda *_: Step([], {}, False)
    )
    term = Term(Fence("c0", 1, 0), SimpleNamespace(now=lambda: host.now), catalog, scheduler, lambda _: None)
    term._monotonic, scheduler.liveness = lambda: host.now, SimpleNamespace(settled=True)
    commands = [*(CreateStarts(key, StartSpec("m:1"), 1) for key in "abcdefga"), StopStarts(("s-1",))]
    submits = [Submit(number, f"call-{number}", command) for number, command in enumerate(commands)]
    outcomes, used = {}, {}
    for submit in submits:
        term.submit(submit, lambda *_: None)
    while taken := term._take_commands():
        decided = term._decide(taken, used)[0]
        outcomes |= {waiting.submit.id: outcome for waiting, outcome in zip(taken, decided, strict=True)}
    term.submit(submits[6], lambda outcome, _: outcomes.update(resent=outcome))
    refused = {id: each.refusal.code for id, each in outcomes.items() if each.refusal}
    assert (len(outcomes), refused) == (10, {6: Code.OVERLOADED, "resent": Code.OVERLOADED})
