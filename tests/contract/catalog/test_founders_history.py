"""A founder reads a long history in time."""

import pytest

from tests.support.catalog.replicas import note, running_replicas
from weightline.etcd import history_check
from weightline.etcd.watch import watch


@pytest.mark.parametrize("fits_in_memory", [True, False])
async def test_it_spares_etcd_the_cutting_into_fragments(tmp_path, monkeypatch, fits_in_memory):
    """That takes a time which grows with the square of the records in a fragment."""
    fragmented = set()

    def spy(etcd, after, patience_s, fragment=True):
        fragmented.add(fragment)
        return watch(etcd, after, patience_s, fragment)

    async with running_replicas(tmp_path, 1) as replicas:
        await replicas.write(note("w"))
        await replicas.kill("c0")
        replicas.forbid_resuming()
        monkeypatch.setattr(history_check, "watch", spy)
        if not fits_in_memory:
            monkeypatch.setattr(history_check, "_UNFRAGMENTED_BYTES", 0)
        replicas.start("c0")
        assert await replicas.notes("c0") == {"w"}
    assert fragmented == {not fits_in_memory}
