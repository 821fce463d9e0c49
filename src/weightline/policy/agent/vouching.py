"""Telling a machine that is about to give up its copy that this one is sound, and stays."""

from weightline.policy.agent.actions import ActionQueue, AnswerVerify, Inspect
from weightline.policy.agent.disk_usage import Copy
from weightline.policy.agent.events import Inspected, InspectionFailed, VerifyAsked, VouchAsked
from weightline.policy.agent.store import Store
from weightline.policy.agent.verifier import Verifier, is_as_read
from weightline.policy.keepers import keeper_rank
from weightline.records.versions import Archived

READ_BYTES_PER_S = 500e6
"""A read counts, from its beginning, for as long as a slow disk takes. A new one would prove no more."""


class Vouching:
    """Answers only once the disk has, so a machine whose disk hangs vouches for nothing."""

    def __init__(self, machine: str, store: Store, verifier: Verifier, actions_due: ActionQueue) -> None:
        self._machine = machine
        self._store = store
        self._verifier = verifier
        self._actions_due = actions_due
        self._looks: dict[int, tuple[VouchAsked, Copy]] = {}

    def asked(self, asked: VouchAsked, now: float) -> None:
        copy, last_copies = self._store.listed(asked.version), self._store.last_copies
        # Of two machines that ask each other, one must get to give its copy up.
        outranked = keeper_rank(self._machine, asked.version) < keeper_rank(asked.asker, asked.version)
        goes_first = asked.asker and outranked and last_copies.is_leaving(asked.version)
        if copy is None or goes_first or Archived.of(copy.manifest).identity != asked.identity:
            self._actions_due.add(AnswerVerify(asked.question, (), ()))
            return
        last_copies.promise(asked.version)
        small = [file.entry for file in copy.files.values() if file.entry.bytes and not file.mappable]
        counts_s = copy.manifest.bytes / READ_BYTES_PER_S
        if small and all(now < file.on_disk_at + counts_s for file in copy.files.values()):
            job, sample = self._actions_due.new_job(), {f"{copy.folder}/{small[0].path}": small[0]}
            self._looks[job] = asked, copy
            self._actions_due.add(Inspect(job, {copy.folder: copy.manifest}, sample, from_disk=True))
        else:
            self._read_all(asked)

    def owns(self, job: int) -> bool:
        return job in self._looks

    def looked(self, event: Inspected | InspectionFailed) -> None:
        asked, copy = self._looks.pop(event.job)
        if (
            isinstance(event, Inspected)
            and self._store.listed(copy.version) is copy
            and event.sound
            and is_as_read(copy, event)
        ):
            self._actions_due.add(AnswerVerify(asked.question, (copy.version,), ()))
        else:
            self._read_all(asked)

    def _read_all(self, asked: VouchAsked) -> None:
        self._verifier.verify(VerifyAsked(asked.question, asked.version))
