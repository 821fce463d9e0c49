"""An agent's orders, and what it holds beyond them."""

from weightline.policy.state import CatalogState
from weightline.records.commands import AdoptServers
from weightline.records.machines import Machine
from weightline.records.orders import Orders
from weightline.records.reports import Phase, Report


def orders_for(state: CatalogState, machine: Machine, generation: int, revision: int) -> Orders:
    starts = tuple(state.starts_on[machine.name].values())
    unmountable = {
        start.name: reason
        for start in starts
        if start.owner and (reason := state.pod_access.objection(generation, start.owner, start.spec))
    }
    return Orders(generation, revision, machine, starts, unmountable)


def adoption_for(report: Report, orders: Orders) -> AdoptServers | None:
    """The command to adopt the servers that run although the orders, which the agent has seen, omit them."""
    # An agent that is ahead of these orders, from another controller, may be running a start made since.
    if (report.generation, report.revision) != (orders.generation, orders.revision):
        return None
    running = [held for held in report.holdings if held.phase in (Phase.STARTING, Phase.READY)]
    if not running:
        return None
    known = {start.name for start in orders.starts}.union(orders.machine.lost)
    orphans = tuple(held for held in running if held.start_id not in known)
    if not orphans:
        return None
    exited = tuple(held for held in report.holdings if held.phase is Phase.EXITED)
    return AdoptServers(report.machine, orphans, exited)
