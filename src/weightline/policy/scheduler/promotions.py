"""A site's vote on a promotion. It is for one mirror in each epoch, and stops saves while it stands."""

from weightline.policy.scheduler.cache import SchedulerCache
from weightline.policy.state import CatalogState
from weightline.records.catalog import Deletion
from weightline.records.commands import Vote
from weightline.records.mirrors import Bid
from weightline.records.reasons import Code, WeightlineError


def vote(cache: SchedulerCache, command: Vote) -> None:
    bid, state, mirror = command.bid, cache.state, command.bid.mirror
    if command.step != "withdraw":
        if won := next((each for each in state.mirrors.values() if each.epoch >= mirror.epoch), None):
            raise not_promoted(mirror.name, f"{won.name} has been made the origin meanwhile")
        rivals = (each.mirror for each in state.bids.values() if each.mirror.epoch >= mirror.epoch)
        if rival := next((each for each in rivals if each.id != mirror.id), None):
            raise not_promoted(mirror.name, f"a promotion of {rival.name} is under way")
    if command.step == "win":
        if bid.name not in state.bids:
            raise not_promoted(mirror.name, "the vote took too long; try again")
        cache.write(mirror.merged(state.mirrors.get(mirror.name)))
    if command.step == "cast":
        cache.write(bid)
    elif bid.name in state.bids:
        cache.write(Deletion(Bid, bid.name))


def refuse_save_in(state: CatalogState, epoch: int) -> None:
    """A promotion has counted the versions that its mirror lacks, or is about to."""
    for mirror in (*state.mirrors.values(), *(each.mirror for each in state.bids.values())):
        if mirror.epoch > epoch:
            message = f"mirror {mirror.name} is being made the origin; try again"
            raise WeightlineError(Code.ORIGIN_UNAVAILABLE, message, "promotion_unfinished")


def not_promoted(name: str, problem: str) -> WeightlineError:
    return WeightlineError(Code.CONFLICT, f"{name} was not promoted: {problem}", "not_promoted")
