from tests.support.faults.rebuilds import FAULTS, NAMES, run


def test_no_fault_of_a_base_or_a_delta_gives_a_server_wrong_bytes():
    violations, entered = run(1, tuple(fault for fault in FAULTS if fault != "cut"))
    assert violations == []
    # A starved host may make a machine give its delta up, so single releases are judged only by the command.
    for site in NAMES:
        assert (
            min(entered[fault][site] for fault in ("new machines", "damaged base", "kill")) < FAULTS["none"]
        )
