from tests.support.faults.mirrors import run


def test_no_start_fails_while_the_origin_rots_goes_away_and_is_replaced():
    assert run(1, ("alter:origin", "delete:mirror", "pause:origin", "promote:mirror")) == []
