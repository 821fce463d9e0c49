"""The calls about the stores beside the origin."""

from collections.abc import Iterable, Mapping

from weightline.client.calls.base import LONG_CALL_S, Caller, names_in, segment
from weightline.records.mirrors import FIRST_NAME, MirrorBody, MirrorView
from weightline.records.views import Page


class MirrorCalls(Caller):
    """Mirrors."""

    def mirrors(self, *, progress: bool = True) -> list[MirrorView]:
        """Lists the mirrors. With `progress`, each says how many versions and bytes it still lacks."""
        return self.call("GET", f"/v1/mirrors?progress={str(progress).lower()}", Page[MirrorView]).items

    def add_mirror(
        self,
        url: str,
        *,
        name: str = FIRST_NAME,
        options: Mapping[str, str] | None = None,
        region: str | None = None,
        first_in: Iterable[str] = (),
        replicated: bool = False,
    ) -> MirrorView:
        """Checks a store and makes it a mirror, which the controllers then fill."""
        body = MirrorBody(url, dict(options or {}), region, names_in(first_in), replicated)
        return self._change("PUT", f"/v1/mirrors/{segment(name)}", MirrorView, body)

    def remove_mirror(self, name: str) -> MirrorView:
        """Stops using a mirror, and deletes nothing in it."""
        return self._change("DELETE", f"/v1/mirrors/{segment(name)}", MirrorView)

    def promote_mirror(self, name: str, *, force: bool = False) -> MirrorView:
        """Makes a mirror the origin, which must be gone. With `force`, even if it lacks some versions."""
        path = f"/v1/mirrors/{segment(name)}/promote" + ("?force=true" if force else "")
        return self.call("POST", path, MirrorView, timeout_s=LONG_CALL_S, hedge_s=LONG_CALL_S)
