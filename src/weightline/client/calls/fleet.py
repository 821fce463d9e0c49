"""The calls about machines and the cluster."""

from collections.abc import Iterable, Iterator
from typing import Literal

from weightline.client.calls.base import Caller, segment
from weightline.client.controllers import HEDGE_S
from weightline.records import views
from weightline.records.joining import DAY_S, JoinToken, JoinTokenBody
from weightline.records.views import Page

MachineAction = Literal["cordon", "uncordon", "drain", "declare-dead", "forget"]


class FleetCalls(Caller):
    """Machines and the cluster."""

    def machines(self, *, state: str | None = None, rack: str | None = None) -> Iterator[views.MachineView]:
        """Lists the machines by name."""
        return self._pages("/v1/machines", Page[views.MachineView], {"state": state, "rack": rack})

    def get_machine(self, name: str) -> views.MachineView:
        """Reads one machine."""
        return self.call("GET", f"/v1/machines/{segment(name)}", views.MachineView)

    def manage(
        self,
        action: MachineAction,
        machines: str | Iterable[str],
        *,
        within_s: float | None = None,
        gpus: Iterable[int] | None = None,
        hedge_s: float = HEDGE_S,
    ) -> list[views.MachineView]:
        """Returns those of the machines that still exist afterwards.

        `within_s` gives a drain a deadline. `gpus` limits a cordon or its end to these device numbers.
        """
        names = (machines,) if isinstance(machines, str) else tuple(machines)
        body = views.DrainBody(names, within_s) if gpus is None else views.CordonBody(names, tuple(gpus))
        return self._change(
            "POST", f"/v1/fleet/{action}", Page[views.MachineView], body, hedge_s=hedge_s
        ).items

    def join_token(self, valid_s: float = DAY_S) -> JoinToken:
        """Makes a token with which any number of machines can enrol for that long."""
        return self.call("POST", "/v1/join-tokens", JoinToken, JoinTokenBody(valid_s))

    def cluster(self) -> views.ClusterView:
        """Answers even without a catalog majority."""
        return self.call("GET", "/v1/cluster", views.ClusterView)

    def status(self) -> views.StatusView:
        """Sums up the cluster."""
        return self.call("GET", "/v1/status", views.StatusView)
