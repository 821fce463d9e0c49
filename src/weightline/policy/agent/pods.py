"""Pods' pins: claiming a start for a Pod, granting its mounts, and keeping its copies until no mount is left.

The agent cannot stop a Pod. So nothing that the catalog says ends a granted pin: only the kubelet does, by
giving back every volume. Even then a container may still run, so the copies stay until the mounts are gone.
"""

from collections.abc import Iterable
from dataclasses import dataclass, field
from math import inf
from zlib import crc32

from msgspec.structs import replace

from weightline.policy.agent import events
from weightline.policy.agent.actions import ActionQueue, AnswerVolume, ClaimStart, SavePodPin, ScanMounts
from weightline.policy.agent.container_checks import ContainerChecks
from weightline.policy.agent.pins import Hold
from weightline.records.orders import Orders
from weightline.records.pods import AWAITS_REPAIR, COPY_DAMAGED, RANK_CHANGED
from weightline.records.reasons import Code, Reason
from weightline.records.reports import ALIVE, UP, Phase
from weightline.records.starts import Owner, StartSpec, State, start_id

CLAIM_AGAIN_S = 1.0
LONGEST_CLAIM_PAUSE_S = 15.0
"""The longest pause before a Pod's next claim.

The pause doubles, since each start that fails here is a record in the catalog.
"""
ABANDON_AFTER_S = 10.0
"""How long a claimed start waits for the driver to ask again after a restart. A later call claims anew."""
SCAN_EVERY_S = 0.5

_FINAL_REFUSALS = frozenset(
    {Code.FORBIDDEN, Code.BAD_REQUEST, Code.UNKNOWN_VERSION, Code.VERSION_RETIRED, Code.MODEL_TOO_LARGE}
)
"""The failures that waiting does not cure, so the kubelet is told of them."""
_UNRECORDED = Reason(Code.CATALOG_UNAVAILABLE, "waiting for the catalog to record the pin")
_DAMAGE = Reason(
    Code.DISK_ERROR,
    "its copy was found damaged or missing; it is repaired once no Pod on this node has it mounted",
    COPY_DAMAGED,
)
_LOST_IN_A_REBOOT = Reason(
    Code.MACHINE_RESTARTED, "its copy did not outlast its node's restart, so its Pod gets a new start"
)
_RANK_IS_FIXED = Reason(
    Code.CONFLICT, "the Pod's rank changed after its first mount; put its label back, or delete the Pod"
)
_UNSTOPPABLE = Reason(Code.CONFLICT, "its Pod still has the copy mounted; delete the Pod to end it")


@dataclass(slots=True)
class Pod:
    """A Pod of which the kubelet has asked for at least one volume, and not given it back."""

    owner: Owner
    spec: StartSpec
    direct_io: bool = False
    targets: set[str] = field(default_factory=set)
    asking: set[str] = field(default_factory=set)
    """The targets that wait for a grant."""
    granted: Hold | None = None
    has_mount: bool = False
    lost_its_mounts: bool = False
    """It was found with none, and has made none since. So nothing of it can have read a copy."""
    deleted: frozenset[str] = frozenset()
    """The versions whose folders were deleted from under its mounts."""
    setback: Reason | None = None
    """Why its last claim or start failed."""
    claimed_at: float = -inf
    claim_pause_s: float = CLAIM_AGAIN_S


class Pods:
    """The Pods on this node. It shares `holds` with `Holdings`, which waits, verifies and pins for them."""

    def __init__(self, holds: dict[str, Hold], actions_due: ActionQueue) -> None:
        self.mounted: dict[str, None] = {}
        """Versions that a mount may show although no pin has them. Only a scan takes one out."""
        self.container_checks = ContainerChecks(holds, actions_due)
        self._holds = holds
        self._actions_due = actions_due
        self._pods: dict[str, Pod] = {}
        self._objections: dict[str, Reason | None] = {}
        """For each start in the orders, why its Pod may make no new mount, if it may not."""
        self._scan_job = 0
        self._scan_at = -inf

    @property
    def targets(self) -> list[str]:
        return [target for pod in self._pods.values() for target in pod.targets]

    def granted(self) -> list[Pod]:
        return [pod for pod in self._pods.values() if pod.granted]

    def roomless(self) -> tuple[str, ...]:
        return tuple(uid for uid, reason in self._setbacks() if reason.code is Code.NO_DISK_SPACE)

    def awaiting_repair(self) -> tuple[str, ...]:
        return tuple(uid for uid, reason in self._setbacks() if reason.cause == AWAITS_REPAIR)

    def wrong_bytes(self, damaged: Iterable[str]) -> tuple[str, ...]:
        """The damaged versions that some Pod has been granted, and those that were deleted under one."""
        granted = self.granted()
        used = {version for version in damaged if any(version in pod.spec.versions for pod in granted)}
        return tuple(sorted(used.union(*(pod.deleted for pod in granted))))

    def is_granted(self, target: str) -> bool:
        return any(pod.granted and target not in pod.asking for pod in self._with_target(target))

    def handle(self, event: events.PodEvent) -> None:
        match event:
            case events.PodsFound():
                self.mounted |= dict.fromkeys(sorted(event.mounted))
                for pin in event.pins:
                    self._inherit(pin, event)
            case events.VolumeAsked():
                self._ask(event)
            case events.VolumeMounted():
                for pod in self._with_target(event.target):
                    if pod.granted:
                        pod.granted.phase, pod.has_mount, pod.lost_its_mounts = Phase.READY, True, False
            case events.ContainerStarting():
                hold = next((pod.granted for pod in self._with_target(event.target)), None)
                if hold:
                    hold.direct_io |= event.direct_io
                self.container_checks.ask(event.target, hold, event.request)
            case events.MountStrayed():
                for pod in self._with_target(event.target):
                    if pod.granted and not pod.granted.damage:
                        pod.granted.damage = _DAMAGE
                        self._save(pod)
            case events.MountsDeleted():
                for pod in self.granted():
                    if pod.targets & event.targets:
                        pod.deleted |= event.versions.intersection(pod.spec.versions)
            case events.VolumeReleased():
                for pod in self._with_target(event.target):
                    self._release(pod, {event.target})
            case events.MountsScanned() if event.job == self._scan_job:
                self.mounted, self._scan_job = dict.fromkeys(sorted(event.versions)), 0
            case events.ClaimRefused() if (refused := self._pods.get(event.uid)) and not refused.granted:
                refused.setback = event.reason
                if event.reason.code in _FINAL_REFUSALS:
                    self._refuse(refused, event.reason)

    def obey(self, orders: Orders) -> None:
        """Follows the orders.

        A pin whose start the catalog has given up or rolled back is adopted under a new id.
        """
        ordered, lost = {start.name: start for start in orders.starts}, orders.machine.lost
        self._objections = {name: orders.unmountable.get(name) for name in ordered}
        for name, hold in [each for each in self._holds.items() if each[1].start.owner]:
            if self._holder(hold):
                hold.trouble = (
                    _UNSTOPPABLE if name in ordered and ordered[name].state is State.STOPPING else None
                )
            rolled_back = name in ordered and ordered[name].state is State.QUEUED
            if hold.phase in ALIVE and hold.start.owner and (name in lost or rolled_back):
                if pod := self._holder(hold):
                    digest = crc32(name.encode())
                    hold.start = replace(
                        hold.start, name=start_id(hold.start.created_at, digest >> 20, digest)
                    )
                    self._holds[hold.start.name] = self._holds.pop(name)
                    self._save(pod)
                else:
                    self.end(hold, None)

    def awaits(self, hold: Hold) -> bool:
        """Whether the kubelet is waiting for mounts that this hold can grant."""
        pod = self._pod_of(hold)
        if (
            pod is None
            or not pod.asking
            or (pod.granted and pod.granted is not hold)
            or self._objection(hold)
        ):
            return False
        return set(pod.spec.versions) <= set(hold.pin.versions)

    def lost_its_mounts(self, hold: Hold) -> bool:
        return bool((pod := self._holder(hold)) and pod.lost_its_mounts)

    def is_abandoned(self, hold: Hold, now: float) -> bool:
        """Whether a start that has not been granted has lost its Pod.

        One that no node has claimed belongs to the gate controller, and is kept.
        """
        if not hold.start.claimed:
            return False
        pod = self._pod_of(hold)
        if pod and not set(pod.spec.versions) <= set(hold.pin.versions):
            return True
        hold.deadline = inf if pod and not pod.granted else min(hold.deadline, now + ABANDON_AFTER_S)
        return now >= hold.deadline

    def failed(self, hold: Hold, reason: Reason) -> None:
        """Records why a start failed before its grant, and doubles the pause before the Pod's next claim."""
        if hold.start.claimed and (pod := self._pod_of(hold)):
            pod.setback, pod.claim_pause_s = reason, min(2 * pod.claim_pause_s, LONGEST_CLAIM_PAUSE_S)

    def grant(self, hold: Hold) -> None:
        """Lets the Pod mount the hold's copies, which have just been verified."""
        hold.due = False
        if (pod := self._pod_of(hold)) and self.awaits(hold):
            if not pod.granted:
                pod.granted, pod.setback, hold.phase, hold.launched = hold, None, Phase.STARTING, True
            self._save(pod)
            for target in sorted(pod.asking):
                self._actions_due.add(AnswerVolume(target))
            pod.asking.clear()

    def watch(self, hold: Hold, sound: bool) -> None:
        """Follows a granted hold: reports damage to its copies, and ends it once its mounts have gone."""
        hold.due = self.awaits(hold)
        if hold.phase is Phase.STOPPING:
            hold.damage = hold.trouble = None
            if self._unpinned_mounts().isdisjoint(hold.pin.versions):
                self.end(hold, None)
        elif (not sound or hold.damage) and self.lost_its_mounts(hold):
            self.end(hold, _LOST_IN_A_REBOOT)
        elif not sound or hold.damage:
            # For good, since a copy that is fetched to a new disk is not the one that it has mounted.
            known, hold.damage = hold.damage, _DAMAGE
            if hold.due:
                self.turn_down(hold, _DAMAGE)
            elif not known and (pod := self._holder(hold)):
                self._save(pod)

    def turn_down(self, hold: Hold, reason: Reason) -> None:
        """A granted hold cannot give the further mounts that the kubelet waits for.

        With no mount, as after a reboot, the pin would only stand in the way of a repair that the Pod needs.
        """
        if (pod := self._holder(hold)) and pod.has_mount:
            hold.due = False
            self._refuse(pod, reason)
        else:
            self.end(hold, reason)

    def end(self, hold: Hold, reason: Reason | None) -> None:
        """Gives up a granted pin. Whatever is still mounted stays all the same."""
        if hold.phase is not Phase.STOPPING:
            self._doubt(hold.pin.versions)
        if pod := self._holder(hold):
            pod.granted = None
        hold.phase, hold.reason, hold.due = Phase.EXITED, reason, False
        hold.damage = hold.trouble = None
        if hold.start.owner and not ((successor := self._pod_of(hold)) and successor.granted):
            self._actions_due.add(SavePodPin(hold.start.owner.uid, None))

    def advance(self, now: float) -> None:
        for pod in list(self._pods.values()):
            for hold in self._claimed_by(pod) if pod.direct_io else ():
                hold.direct_io = True
            if pod.asking and (objection := self._objection_to(pod)) and objection.code in _FINAL_REFUSALS:
                self._refuse(pod, objection)
            elif pod.asking and not pod.granted:
                self._claim(pod, now)
        if self.mounted and not self._scan_job and now >= self._scan_at and self._unpinned_mounts():
            self._scan_job, self._scan_at = self._actions_due.new_job(), now + SCAN_EVERY_S
            self._actions_due.add(ScanMounts(self._scan_job))

    def obstacle(self, uid: str) -> Reason | None:
        """What a Pod's volumes wait for, unless it is work on their copies."""
        pod = self._pods.get(uid)
        if pod is None:
            return None
        if (objection := self._objection_to(pod)) or pod.granted:
            return objection
        claimed = self._claimed_by(pod)
        if any(hold.phase is Phase.WAITING or hold.due for hold in claimed):
            return None
        if pod.setback and not any(hold.phase is Phase.PINNED for hold in claimed):
            return pod.setback
        return _UNRECORDED

    def _ask(self, event: events.VolumeAsked) -> None:
        """A label gives a Pod its rank, so its copies may change. They are fixed by its first mount."""
        known = self._pods.get(event.owner.uid)
        if known and set(known.spec.versions) != set(event.spec.versions):
            if known.granted and known.has_mount:
                self._actions_due.add(AnswerVolume(event.target, _RANK_IS_FIXED))
                return
            known.asking.discard(event.target)
            for target in sorted(known.asking):
                self._actions_due.add(AnswerVolume(target, RANK_CHANGED))
            self._release(known, set(known.targets))
        pod = self._pods.setdefault(event.owner.uid, Pod(event.owner, event.spec))
        pod.direct_io = event.direct_io
        pod.targets.add(event.target)
        pod.asking.add(event.target)

    def _setbacks(self) -> list[tuple[str, Reason]]:
        return [(uid, pod.setback) for uid, pod in self._pods.items() if pod.asking and pod.setback]

    def _objection(self, hold: Hold) -> Reason | None:
        """Only the orders can allow a mount. A pin file does not show that the allowance still holds."""
        return self._objections.get(hold.start.name, _UNRECORDED)

    def _objection_to(self, pod: Pod) -> Reason | None:
        holds = [pod.granted] if pod.granted else self._claimed_by(pod)
        return next(filter(None, map(self._objection, holds)), None)

    def _refuse(self, pod: Pod, reason: Reason) -> None:
        for target in sorted(pod.asking):
            self._actions_due.add(AnswerVolume(target, reason))
        self._release(pod, set(pod.asking))

    def _claim(self, pod: Pod, now: float) -> None:
        under_way = any(hold.phase in (Phase.WAITING, Phase.PINNED) for hold in self._claimed_by(pod))
        if not under_way and now >= pod.claimed_at + pod.claim_pause_s:
            pod.claimed_at = now
            self._actions_due.add(ClaimStart(pod.owner, pod.spec))

    def _release(self, pod: Pod, targets: set[str]) -> None:
        pod.targets -= targets
        pod.asking -= targets
        self._save(pod)
        if pod.targets:
            return
        del self._pods[pod.owner.uid]
        for hold in self._claimed_by(pod):
            hold.deadline = -inf
        if pod.granted:
            pod.granted.phase = Phase.STOPPING
            self._doubt(pod.granted.pin.versions)

    def _inherit(self, pin: events.PodPin, found: events.PodsFound) -> None:
        """Takes over an earlier agent's pin, from its pin file, or from the driver if that file was lost."""
        if pin.start.owner and (known := self._pods.get(pin.start.owner.uid)):
            known.targets.update(pin.targets)
            self._save(known)
            return
        phase = Phase.READY if pin.targets else Phase.STOPPING
        hold = self._holds[pin.start.name] = Hold(pin.start, phase, launched=True)
        hold.damage = _DAMAGE if pin.start.reason and pin.start.reason.cause == COPY_DAMAGED else None
        if pin.targets and (owner := pin.start.owner):
            pod = self._pods[owner.uid] = Pod(owner, pin.start.spec, targets=set(pin.targets), granted=hold)
            pod.has_mount = not self.mounted.keys().isdisjoint(pod.spec.versions)
            pod.deleted = found.deleted.intersection(pod.spec.versions)
            pod.lost_its_mounts = pod.targets <= found.unmounted and not (pod.has_mount or pod.deleted)
            self._save(pod)

    def _save(self, pod: Pod) -> None:
        if pod.granted:
            start = replace(pod.granted.start, reason=pod.granted.damage)
            pin = events.PodPin(start, tuple(sorted(pod.targets)))
            self._actions_due.add(SavePodPin(pod.owner.uid, pin))

    def _doubt(self, versions: Iterable[str]) -> None:
        """Counts these versions as mounted until a scan that begins after now says otherwise."""
        self.mounted |= dict.fromkeys(versions)
        self._scan_job, self._scan_at = 0, -inf

    def _unpinned_mounts(self) -> set[str]:
        """The versions that may be mounted although no pin in use has them.

        A mount does not say whose it is, so of the Pods that share a copy, only the last to end waits for its
        mounts to go.
        """
        in_use = {v for hold in self._holds.values() if hold.phase in UP for v in hold.pin.versions}
        return self.mounted.keys() - in_use

    def _pod_of(self, hold: Hold) -> Pod | None:
        return self._pods.get(hold.start.owner.uid) if hold.start.owner else None

    def _holder(self, hold: Hold) -> Pod | None:
        pod = self._pod_of(hold)
        return pod if pod and pod.granted is hold else None

    def _with_target(self, target: str) -> list[Pod]:
        return [pod for pod in self._pods.values() if target in pod.targets]

    def _claimed_by(self, pod: Pod) -> list[Hold]:
        holds = (hold for hold in self._holds.values() if hold.start.claimed)
        return [hold for hold in holds if hold.start.owner and hold.start.owner.uid == pod.owner.uid]
