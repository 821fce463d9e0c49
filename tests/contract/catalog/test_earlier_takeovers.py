"""What release 0.6.0 stored after a takeover or a drill, which it could not tell apart."""

import json
from types import SimpleNamespace

from weightline.catalog.succession import Contents, inherit
from weightline.controller.recovery import savers_of
from weightline.etcd import codec, lasting
from weightline.etcd.backup import BackupInfo
from weightline.etcd.lasting import Enrolled, Lasting
from weightline.records.machines import Enrolment

LIST = (
    b'{"cluster":"heir","retired":["old:1"],"revoked":[["t","trial"]],"purged":[],"took_over":{"lost":20.0},'
    b'"enrolled":{"new":{"name":"m0","for_pods":false}},"lost_keys":{"second":"m1","third":"m2"},'
    b'"replaced_keys":{"first":"m0"},"former_keys":["trial"],"crc32":"c17efd0f"}'
)
ENROLMENT = (
    b"\x87\xa4type\xa9enrolment\xa4name\xa2m1\xaacredential\xc0\xa7revoked\x91\xa6zeroth\xa8lost_key\xa6second"
    b'\xaaolder_keys\x91\xa5older\xa7unheard\xc3"Yo~'
)


def test_a_controllers_list_is_converted_once_and_keeps_its_facts(tmp_path):
    config, path = SimpleNamespace(etcd_credentials=tmp_path), tmp_path / "lasting.json"
    path.write_bytes(LIST)
    facts = lasting.recall(config)
    assert (facts.cluster, facts.retired, facts.revoked) == ("heir", {"old:1"}, {("t", "trial")})
    assert facts.enrolled == {"new": Enrolled("m0", False)} and "lost" in savers_of(facts)
    assert json.loads(path.read_bytes()).keys().isdisjoint({"took_over", "lost_keys", "former_keys"})
    written = path.stat().st_ino
    assert lasting.recall(config) == facts and path.stat().st_ino == written


def test_its_list_at_the_origin_makes_no_cluster_a_successor_since_it_may_be_a_drills():
    backup = Contents(BackupInfo(2, 1, 1, 10.0, "lost"), frozenset(), frozenset(), frozenset())
    facts, keys = inherit(
        backup, Lasting("new"), {"lost": Lasting("lost"), "heir": lasting.decode(LIST)}, False
    )
    assert (facts, keys) == (Lasting("new", predecessors=frozenset({"lost"})), set())


def test_a_machine_that_enrolled_after_the_lost_clusters_backup_is_still_awaited():
    enrolment = codec.decode(Enrolment, b"enrolment/m1", ENROLMENT)
    assert enrolment == Enrolment("m1", None, ("zeroth",), released_key="second", unheard=True)
    assert enrolment.is_awaited
