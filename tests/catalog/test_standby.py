"""A cluster that was founded long before it takes over from another."""

import pytest

from tests.agent.scene import SPEC
from tests.catalog.test_operations import back_up
from tests.support.catalog import Replicas
from weightline.catalog import operations
from weightline.etcd.lasting import Lasting
from weightline.records.machines import Machine


@pytest.mark.parametrize("is_lost", [True, False])
async def test_no_agent_is_held_to_a_lost_clusters_generation(replicas: Replicas, is_lost: bool) -> None:
    """One that enrolled in the standby before the restore knows only an earlier one, and would be refused."""
    await replicas.write(Machine("m0", SPEC, 7, "process", generation=5))
    backup, catalog = await back_up(replicas), replicas.catalogs["c0"]
    facts = Lasting("standby", took_over={catalog.cluster: 1.0}) if is_lost else Lasting(catalog.cluster)
    await operations.restore(catalog, backup, catalog.generation, (), lasting=facts)
    assert catalog.state.machines["m0"].generation == (0 if is_lost else 5)
