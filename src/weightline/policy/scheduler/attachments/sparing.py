"""Keeps one serving replica of a deployment free of the attachments that may end servers.

No trial can show that an adapter is harmless, since the request that it crashes on may come at any time.
"""

from collections.abc import Container

from weightline.policy.scheduler.attachments.trials import CRASHES
from weightline.policy.scheduler.cache import SchedulerCache
from weightline.records.attachments import Attachment, Stage
from weightline.records.reasons import Code, Reason
from weightline.records.starts import Start, State

SPARED = Reason(Code.STALLED, "servers have failed with it, so one replica serves without it", "on_trial")
_UNTOUCHED = (Stage.STAGING, Stage.FAILED)


class Sparing:
    """It lasts for one pass over one attachment."""

    def __init__(self, cache: SchedulerCache, wish: Attachment, leaving: Container[str]) -> None:
        """`leaving` are the replicas whose stop waits for others to load what they have."""
        self._cache, self._state = cache, cache.state
        deployment = None if wish.target.is_start else self._state.deployments.get(wish.target.name)
        size = deployment.replicas if deployment else 1
        bindings = self._state.bindings_of.get(wish.name, {}).values()
        self._target = wish.target
        self.exposed = {x.start for x in bindings if x.version == wish.version and x.stage not in _UNTOUCHED}
        """The replicas whose servers may have it."""
        self.failing = {id for id in self.exposed if self._trouble_of(id) in CRASHES}
        """They keep their bindings until they recover or end, or their end would count against nothing."""
        running = (id for id in self.failing if self._state.starts[id].state is State.RUNNING)
        self.awaits_verdict = any(self._trouble_of(id) is Code.SERVER_EXITED for id in running)
        """A server that had it is down, and its agent is about to report its end."""
        self._is_suspect = size > 1 and wish.is_suspect(cache.now)
        sound = (self._state.starts[id] for id in self.exposed - self.failing)
        is_handed_over = any(each.name in leaving or each.state is State.STOPPING for each in sound)
        # One that is meant for only some replicas must not end them all by moving from each to the next.
        self._may_move_harm = (wish.replicas or size) < size and (
            (cache.now < wish.watched_until and not is_handed_over) or bool(self.failing)
        )

    def spares(self, replica: Start) -> bool:
        """Whether it must do without the attachment for now."""
        if not (self._is_suspect or self._may_move_harm) or replica.name in self.exposed:
            return False
        others = (
            each
            for each in self._state.replicas_of(self._target)
            if each.is_serving and each.name != replica.name and each.name not in self.exposed
        )
        if self._is_suspect and not self._has_suspect(replica):
            return all(map(self._has_suspect, others))
        return next(others, None) is None

    def _trouble_of(self, id: str) -> Code | None:
        replica = self._state.starts[id]
        return replica.trouble.code if replica.trouble and not replica.has_turn else None

    def _has_suspect(self, replica: Start) -> bool:
        bindings = reversed(self._state.bindings_on.get(replica.name, {}).values())
        wishes, now = self._state.attachments, self._cache.now
        given = ((wishes.get(x.attachment), x.version) for x in bindings if x.stage not in _UNTOUCHED)
        return any(wish and wish.version == version and wish.is_suspect(now) for wish, version in given)
