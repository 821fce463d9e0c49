"""A claim on a port keeps other labs off it, but not a program that asks for that very port."""

import socket
from contextlib import ExitStack

from weightline.lab import cluster
from weightline.lab.blueprint import Kind
from weightline.net.channel import split_address


def test_a_new_cluster_whose_port_is_taken_meanwhile_chooses_others(up, monkeypatch):
    plan_nodes, taken = cluster.plan_nodes, []

    def plan_and_take(*arguments):
        nodes = plan_nodes(*arguments)
        if not taken:
            taken.append(next(node for node in nodes if node.role is Kind.CONTROLLER).addresses["http"])
            strangers.enter_context(socket.create_server(split_address(taken[0])))
        return nodes

    monkeypatch.setattr(cluster, "plan_nodes", plan_and_take)
    with ExitStack() as strangers:
        lab = up(machines=1, controllers=1)
        assert lab.nodes("controller")[0].addresses["http"] != taken[0]
        with lab.client() as client:
            assert len(list(client.machines())) == 1
