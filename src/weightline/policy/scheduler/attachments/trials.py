"""Finds the attachment that ends servers some time after its hook.

An attachment is *trusted* once a replica has served with it for `TRIAL_S`. A server that crashes makes
suspects of all that it has and that are not. A suspect is tried on one replica at a time, beside no more
suspects than its `company`, which halves with each further crash. Only one that was tried alone is convicted.

Trust is not final. A crash that no such suspect explains puts the trusted ones under *watch*, for longer each
time. They lose their trust if a server that gets them meanwhile crashes too, or if no replica of several is
left. A replica that had one before the crash, and serves on for `TRIAL_S`, clears its count.
Crashes of several servers that leave no replica count as two, so one replica is spared from then on.
"""

from collections.abc import Iterator
from functools import lru_cache, partial

from msgspec.structs import replace

from weightline.policy.scheduler.cache import SchedulerCache
from weightline.records.attachments import Attachment, Binding, Stage, Target
from weightline.records.loads import HOOK_FAILED, ended_while_loading
from weightline.records.reasons import Code, Reason
from weightline.records.starts import Start

TRIAL_S = 30.0
FIRST_WATCH_S, LONGEST_WATCH_S = 900.0, 86_400.0
CRASHES = (Code.SERVER_EXITED, Code.NOT_READY)


class Trials:
    def __init__(self, cache: SchedulerCache) -> None:
        self._cache, self._state = cache, cache.state
        self._ends_s: dict[str, float] = {}
        """By binding, the earliest first. A new leader begins them anew, since it has not seen them serve."""
        self._tried: dict[str, dict[str, int]] = {}
        """By replica and binding, the `company` of each suspect that it is trying."""
        self._turned_away: dict[str, None] = {}
        self._may_admit_more = False
        for binding in cache.state.bindings.values():
            self._changed(None, binding)
        cache.listen(Binding, self._changed)

    def lead(self) -> None:
        self._ends_s.clear()

    def admit(self, suspect: Attachment, replica: str) -> bool:
        """If not, `sweep` yields it when it is worth asking again."""
        others = self._tried.get(replica, {}).values()
        if len(others) >= min((suspect.company, *others)):
            self._turned_away[suspect.name] = None
            return False
        return True

    def is_under_way(self, binding: Binding) -> bool:
        """Also while its server is unhealthy, which may be its doing."""
        reason = self._state.starts[binding.start].reason
        return binding.is_on_trial and not (reason and reason.code is Code.MACHINE_SILENT)

    def review(self, wish: Attachment) -> None:
        """Times its trials. One begins anew after any pause in its replica's service."""
        if not (_needs_trial(wish) or wish.crashes):
            return
        for binding in self._state.bindings_of.get(wish.name, {}).values():
            is_loaded = binding.stage is Stage.ATTACHED and binding.version == wish.version
            if not (is_loaded and self._state.starts[binding.start].is_serving):
                self._ends_s.pop(binding.name, None)
            elif _needs_trial(wish) or binding.watched_until != wish.watched_until:
                self._ends_s.setdefault(binding.name, self._cache.working_s + TRIAL_S)

    def sweep(self) -> Iterator[str]:
        """Trusts those whose trial has passed, and yields the attachments that may have a step to take."""
        while self._ends_s and next(iter(self._ends_s.values())) <= self._cache.working_s:
            del self._ends_s[name := next(iter(self._ends_s))]
            binding = self._state.bindings[name]
            wish, replica = self.attachment_of(binding), self._state.starts.get(binding.start)
            if not (wish and replica and replica.is_serving):
                continue
            if wish.crashes and binding.watched_until != wish.watched_until:
                self._cache.write(wish := replace(wish, crashes=0))
            if _needs_trial(wish):
                self._trust(wish)
            yield wish.name
        if self._may_admit_more:
            due, self._turned_away, self._may_admit_more = self._turned_away, {}, False
            yield from due

    def server_ended(self, server: Start, why: Reason, in_hook: list[Binding]) -> None:
        """Convicts a suspect that was tried alone, or else those `in_hook`, or else a sole new suspect.

        A release that is being rolled out answers for its own servers, and costs no attachment its trust.
        """
        replica, deployment = server.replica_id, self._state.deployment_of(server)
        is_new = deployment is not None and deployment.last_good not in (
            None,
            replace(server.spec, part=None),
        )
        # Its agent has not stopped it over a hook, and it was not taking another release.
        has_crashed = why.code in CRASHES and why.cause != HOOK_FAILED and not server.is_loading
        own = list(self._state.bindings_on[replica].values()) if has_crashed else []
        if not (is_new or in_hook or any(map(self._is_suspect, own))):
            self._watch(replica, [each for each in own if self._may_be_loaded(each)])
        loaded = [each for each in own if each not in in_hook and self._is_suspect(each)]
        suspects = [*loaded, *filter(self._is_suspect, in_hook)] if loaded else []
        alone = [each for each in suspects if each.company == 1]
        convicted = alone or in_hook or (suspects if len(suspects) == 1 else [])
        after = Reason(why.code, f"{replica} ended after it was given it: {why.message}", HOOK_FAILED)
        for binding in convicted:
            if binding in in_hook or self._is_news(binding):
                self.convict(binding, ended_while_loading(replica, why) if binding in in_hook else after)
                if not is_new:
                    self._cache.ended_by_attachments.add(replica)
        for binding in filter(self._is_news, suspects):
            wish, count = self._state.attachments[binding.attachment], len(suspects)
            company = max(1, min(count, wish.company) // 2) if wish.company else count
            self._cache.write(replace(wish, proven=False, company=company))
            if binding.company:
                self._cache.write(replace(binding, company=0))

    def convict(self, binding: Binding, why: Reason) -> None:
        if known := self.attachment_of(binding):
            self._cache.write(replace(known, proven=False, kills=known.kills + 1, reason=why))

    def hook_failed(self, binding: Binding, why: Reason) -> None:
        """Another suspect may have ended the server under the hook, so it is not tried beside one again."""
        self.convict(binding, why)
        others = (x for x in self._state.bindings_on[binding.start].values() if x.name != binding.name)
        if (known := self.attachment_of(binding)) and any(map(self._is_suspect, others)):
            self._cache.write(replace(known, company=1, trusted=False))

    def attachment_of(self, binding: Binding) -> Attachment | None:
        known = self._state.attachments.get(binding.attachment)
        return known if known and known.version == binding.version else None

    def _watch(self, replica: str, trusted: list[Binding]) -> None:
        now, was_last = self._cache.now, lru_cache(partial(self._was_last, replica))
        for binding in trusted:
            if not (wish := self.attachment_of(binding)):
                continue
            is_watched = bool(wish.crashes) and now < wish.watched_until
            is_again = is_watched and binding.watched_until == wish.watched_until
            ends_all = was_last(wish.target) and (is_watched or self._is_down_elsewhere(binding))
            if is_again or not is_watched or (ends_all and wish.crashes < 2):
                earlier = max(wish.crashes, ends_all)
                until = now + min(FIRST_WATCH_S * 4 ** min(earlier, 8), LONGEST_WATCH_S)
                wish = replace(wish, crashes=earlier + 1, watched_until=until)
                self._cache.write(wish)
            if is_again or was_last(wish.target):
                self._cache.write(replace(wish, trusted=False))
            for other in list(self._state.bindings_of[wish.name].values()):
                self._ends_s.pop(other.name, None)
                has_run = (start := self._state.starts.get(other.start)) is None or start.running_at
                if not has_run and other.stage is Stage.LOADING and other.watched_until != wish.watched_until:
                    # It has not had it before this crash, so its serving on will clear nothing.
                    self._cache.write(replace(other, watched_until=wish.watched_until))

    def _was_last(self, replica: str, target: Target) -> bool:
        """Whether a deployment of several has no other replica that serves."""
        deployment = None if target.is_start else self._state.deployments.get(target.name)
        others = (each for each in self._state.replicas_of(target) if each.name != replica)
        return bool(deployment and deployment.replicas > 1) and not any(each.is_serving for each in others)

    def _is_down_elsewhere(self, binding: Binding) -> bool:
        """Whether another server that has the attachment has crashed, and has yet to end."""
        others = filter(self._may_be_loaded, self._state.bindings_of[binding.attachment].values())
        replicas = (self._state.starts.get(each.start) for each in others if each.start != binding.start)
        return any(each and each.trouble and each.trouble.code in CRASHES for each in replicas)

    def _is_suspect(self, binding: Binding) -> bool:
        wish = self.attachment_of(binding)
        return wish is not None and not wish.trusted and self._may_be_loaded(binding)

    def _may_be_loaded(self, binding: Binding) -> bool:
        """A server can load a copy that its machine holds, and end, between two reports."""
        if binding.stage is Stage.LOADING:
            return binding.machines[0] in self._state.holding_any(binding.version)
        return binding.is_loaded

    def _is_news(self, binding: Binding) -> bool:
        """Servers that had it before it was suspected count once, however many of them end."""
        return bool(binding.company) or not self._state.attachments[binding.attachment].company

    def _trust(self, wish: Attachment) -> None:
        self._cache.write(replace(wish, trusted=True, proven=True, company=0, kills=0, reason=None))
        for binding in list(self._state.bindings_of[wish.name].values()):
            if binding.company:
                self._cache.write(replace(binding, company=0))

    def _changed(self, old: Binding | None, new: Binding | None) -> None:
        if old and not (new and new.stage is Stage.ATTACHED):
            self._ends_s.pop(old.name, None)
        if old and old.is_on_trial:
            del self._tried[old.start][old.name]
            self._may_admit_more |= not (new and new.is_on_trial)
            if not self._tried[old.start]:
                del self._tried[old.start]
        if new and new.is_on_trial:
            self._tried.setdefault(new.start, {})[new.name] = new.company


def _needs_trial(wish: Attachment) -> bool:
    """Release 0.8.0 could store a suspect that was still trusted."""
    return not wish.trusted or bool(wish.company)
