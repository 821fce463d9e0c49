"""Which trees bring a copy to a machine, and what flows down each. Parts and deltas make that several."""

from msgspec.structs import replace

from weightline.policy.state import CatalogState
from weightline.records.manifests import Share
from weightline.records.names import is_delta
from weightline.records.parts import part_names
from weightline.records.versions import Version


def has_one_tree(state: CatalogState, copy: Version) -> bool:
    """Whether all of it flows down its own tree, whatever else a machine holds. That never changes."""
    return not (copy.manifest.shares or state.containing(copy.name) or is_delta(copy.name))


def trees_for(state: CatalogState, machine: str, copy: str, split: tuple[Share, ...]) -> list[str]:
    """It needs no tree for files that another copy on the machine has."""
    if (record := state.holdable(copy)) is None:
        return []
    if not split and has_one_tree(state, record):
        return [copy]
    shares = split or record.manifest.shares

    def is_here(tree: str) -> bool:
        if is_delta(tree):
            return machine in state.sources(tree)
        others = (name for name in (tree, *state.containing(tree)) if name != copy)
        return any(machine in state.holders.get(name, ()) for name in others)

    return [tree for tree in (copy, *(share.name for share in shares)) if not is_here(tree)]


def record_of(state: CatalogState, tree: str) -> Version:
    """With only the files that flow down the trees of that name."""
    record = state.holdable(tree)
    assert record
    return replace(record, manifest=record.manifest.by_tree()[0]) if record.manifest.shares else record


def bytes_of(state: CatalogState, copy: str) -> int:
    return record.packed.bytes if (record := state.holdable(copy)) else 0


def split_of(state: CatalogState, copy: str) -> tuple[Share, ...]:
    """A version that machines hold only in parts is gathered down the parts' own trees."""
    names = part_names(state.versions[copy]) if copy in state.versions else []
    if not any(map(state.count_copies, names)) or state.live_holders(copy):
        return ()
    trees = {tree.version: tree for name in names for tree in state.parts[name].manifest.by_tree()}
    return tuple(Share(name, tuple(tree.distinct_files())) for name, tree in trees.items())
