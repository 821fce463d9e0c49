from hypothesis import given, settings
from hypothesis import strategies as st

from weightline.controller.api.index import Gap, Names, StartIndex
from weightline.policy.state import CatalogState
from weightline.records.catalog import Deletion
from weightline.records.deployments import Deployment, RollLimits
from weightline.records.starts import Start, StartSpec, State

IDS = st.sampled_from([f"s{n:02}" for n in range(20)])
STATES = st.sampled_from([State.QUEUED, State.RUNNING, State.STOPPED])
VALUES = {name: st.sampled_from("ab") for name in ("version", "machine", "deployment")}
STARTS = st.builds(
    Start,
    name=IDS,
    spec=st.builds(StartSpec, VALUES["version"]),
    state=STATES,
    created_at=st.just(0.0),
    machine=st.none() | VALUES["machine"],
    deployment=st.none() | VALUES["deployment"],
)


@settings(derandomize=True, deadline=None, max_examples=200)
@given(
    st.lists(STARTS | IDS | st.none(), min_size=10, max_size=60),
    st.sets(STATES, min_size=1),
    st.fixed_dictionaries({}, optional=VALUES),
    st.integers(1, 4),
    st.booleans(),
)
def test_pages_agree_with_a_scan(changes, states, filters, limit, reverse):
    index, starts = StartIndex(), {}
    for change in changes:
        if isinstance(change, Start):
            index.put(change)
            starts[change.name] = change
        elif change is None:
            index.find(states, filters.items(), "", limit)
        else:
            index.remove(change)
            starts.pop(change, None)
    found = []
    while page := index.find(states, filters.items(), found[-1] if found else "", limit, reverse):
        assert len(page) <= limit
        found += page

    def matches(start: Start) -> bool:
        fields = {"version": start.spec.version, "machine": start.machine, "deployment": start.deployment}
        return start.state in states and filters.items() <= fields.items()

    assert found == sorted((id for id, start in starts.items() if matches(start)), reverse=reverse)


@settings(derandomize=True, deadline=None, max_examples=500)
@given(st.sets(IDS), IDS, IDS, st.just("") | IDS, st.integers(1, 4), st.booleans())
def test_a_page_that_the_gap_cannot_change_is_the_page_of_the_whole_index(
    ids, low, high, after, limit, reverse
):
    whole, partial, gap = StartIndex(), StartIndex(), Gap(low, high)
    for id in ids:
        for index in (whole,) if low < id <= high else (whole, partial):
            index.put(Start(id, StartSpec("m:1"), State.STOPPED, 0.0))
    found = partial.find([State.STOPPED], (), after, limit, reverse)
    if not gap.could_change(found, after, limit, reverse):
        assert found == whole.find([State.STOPPED], (), after, limit, reverse)


def test_names_can_be_read_while_they_come_and_go():
    state = CatalogState()
    names = Names(state)
    for n in range(1000):
        names.update([state.apply(Deployment(f"d{n:04}", StartSpec("m:1"), 1, RollLimits(), 0.0))])
    seen = []
    for name in names.after(Deployment, "d0009"):
        seen.append(name)
        names.update([state.apply(Deletion(Deployment, name))])
    assert seen == [f"d{n:04}" for n in range(10, 1000)]
