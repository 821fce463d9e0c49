"""Events of Pods, which are all that `kubectl describe` prints of what a Pod waits for."""

import logging
from datetime import UTC, datetime
from typing import Any, NamedTuple, cast

from lightkube import ApiError, AsyncClient
from lightkube.resources.core_v1 import Event
from lightkube.types import PatchType

from weightline.records.starts import Owner

log = logging.getLogger(__name__)


class Notice(NamedTuple):
    """One event. A later one with the same `reason` replaces it, so a long fetch takes a single line."""

    type: str
    reason: str
    message: str


async def write_event(client: AsyncClient, pod: Owner, notice: Notice, count: int, host: str = "") -> bool:
    """Returns whether it worked."""
    name, now = f"{pod.uid}.{notice.reason.lower()}", f"{datetime.now(UTC):%Y-%m-%dT%H:%M:%SZ}"
    news = {"message": notice.message[:1000], "count": count, "lastTimestamp": now}
    about = {"apiVersion": "v1", "kind": "Pod", "namespace": pod.namespace, "name": pod.name, "uid": pod.uid}
    whole: dict[str, Any] = news | {
        "metadata": {"name": name, "namespace": pod.namespace},
        "involvedObject": about,
        "type": notice.type,
        "reason": notice.reason,
        "source": {"component": "weightline", "host": host},
        "firstTimestamp": now,
    }
    try:
        try:
            await client.patch(Event, name, news, namespace=pod.namespace, patch_type=PatchType.MERGE)
        except ApiError as error:
            if error.status.code != 404:
                raise
            await client.create(cast(Event, Event.from_dict(whole)))
    except Exception as error:  # The client's errors share no base class, and none may stop the caller.
        log.warning("cannot write an event for Pod %s/%s: %s", pod.namespace, pod.name, error)
        return False
    return True
