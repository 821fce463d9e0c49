"""The calls about attachments. A target is a deployment's name, or a start's id."""

import time
from collections.abc import Callable, Iterator
from urllib.parse import urlencode

from msgspec.structs import replace

from weightline.client.calls.base import Caller, segment
from weightline.client.patience import Patience
from weightline.client.rolls import POLL_S
from weightline.records.attachment_views import AttachmentBody, AttachmentView
from weightline.records.attachments import START_ENDED, UNKNOWN_ATTACHMENT
from weightline.records.reasons import Code, Reason, WeightlineError
from weightline.records.starts import State, is_start_id
from weightline.records.views import AttachmentState, LookupBody, Page, StartView

_POLLED_SHARE = 0.05
"""The pause between two reads, as a share of the wait so far. Most waits are a few hundredths of a second."""


class AttachmentCalls(Caller):
    """Attachments."""

    def attach(self, target: str, name: str, version: str, *, replicas: int | None = None) -> AttachmentView:
        """Has the target's servers, or so many of them, load a version. It returns before they have."""
        return self._change("PUT", _path(target, name), AttachmentView, AttachmentBody(version, replicas))

    def detach(self, target: str, name: str) -> AttachmentView:
        """Has the target's servers unload an attachment. It returns before they have."""
        return self._change("DELETE", _path(target, name), AttachmentView)

    def get_attachment(self, target: str, name: str) -> AttachmentView:
        """Says how far one attachment has come."""
        return self.call("GET", _path(target, name), AttachmentView)

    def attachments(self, target: str) -> Iterator[AttachmentView]:
        """Lists what is attached to a deployment, or to a start by its id."""
        return self._pages(_folder(target), Page[AttachmentView], {})

    def wait_for_attachment(
        self,
        target: str,
        attachment: AttachmentView,
        timeout_s: float | None = None,
        on_poll: Callable[[AttachmentView], None] = lambda _: None,
    ) -> AttachmentView:
        """Takes the reply of `attach` or `detach`, and returns once that is complete. Raises TimeoutError.

        It fails if the attachment does, if its start ends, or if somebody changes it meanwhile.
        A detach fails if a server that has the attachment was lost, and may still run.
        """
        latest = attachment
        began, patience = time.monotonic(), Patience()
        while True:
            if latest.version != attachment.version or (
                latest.version and latest.replicas != attachment.replicas
            ):
                raise WeightlineError(Code.CONFLICT, f"the attachment {latest.name} was changed meanwhile")
            if latest.state is AttachmentState.DETACHED:
                with patience.through_outages():
                    latest = self._as_on_leaving_servers(target, latest)
                    if latest.state is AttachmentState.DETACHED:
                        return latest
            if latest.state is AttachmentState.ATTACHED:
                return latest
            if latest.version and not latest.wanted:
                return latest  # The deployment is scaled to zero.
            if latest.state is AttachmentState.FAILED and latest.reason:
                raise WeightlineError.of(latest.reason)
            on_poll(latest)
            waited_s = time.monotonic() - began
            if timeout_s is not None and waited_s >= timeout_s:
                raise TimeoutError(f"{latest.name} is still {latest.state} after {timeout_s:g} s")
            time.sleep(min(POLL_S, waited_s * _POLLED_SHARE))
            try:
                with patience.through_outages():
                    latest = self.get_attachment(target, latest.name)
            except WeightlineError as error:
                if attachment.version or not _says_gone(error.reason):
                    raise
                latest = AttachmentView(latest.name, None, None, AttachmentState.DETACHED, 0, 0, None)

    def _as_on_leaving_servers(self, target: str, detached: AttachmentView) -> AttachmentView:
        """A target no longer counts a server that is lost, or that drains after the target's deletion."""
        if is_start_id(target):
            starts = self.call("POST", "/v1/lookups", Page[StartView], LookupBody((target,))).items
        else:
            # In this order, since one that is stopping may be lost meanwhile.
            states = State.STOPPING, State.LOST
            starts = [each for state in states for each in starts_of(self, "deployment", target, state)]
        if lost := next((each for each in starts if detached.name in (each.may_still_have or ())), None):
            message = (
                f"{detached.name} is detached, but the lost server {lost.id} on {lost.machine} may still "
                "have it, until that machine is heard from again or an operator declares it dead"
            )
            raise WeightlineError(Code.MACHINE_SILENT, message)
        is_had = any(detached.name in each.attachments for each in starts)
        return replace(detached, state=AttachmentState.DETACHING) if is_had else detached


def starts_of(caller: Caller, field: str, name: str, state: State) -> Iterator[StartView]:
    """Those of a version or a deployment. `Client.starts` would point out that a deleted one is unknown."""
    query: dict[str, str | None] = {field: name, "state": state}
    while True:
        page = caller.call("GET", f"/v1/starts?{urlencode(query)}", Page[StartView])
        yield from (start for start in page.items if getattr(start, field) == name)
        if page.next is None:
            return
        query["cursor"] = page.next


def _says_gone(reason: Reason) -> bool:
    return reason.code is Code.UNKNOWN_DEPLOYMENT or reason.cause in (UNKNOWN_ATTACHMENT, START_ENDED)


def _folder(target: str) -> str:
    return f"/v1/{'starts' if is_start_id(target) else 'deployments'}/{segment(target)}/attachments"


def _path(target: str, name: str) -> str:
    return f"{_folder(target)}/{segment(name)}"
