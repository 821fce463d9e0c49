"""Values on the command line are taken exactly, or refused."""

import pytest
from cyclopts import CycloptsError

from weightline.cli import build_app
from weightline.cli.options import split_commas


def parsed(*words: str) -> dict:
    return build_app(load_all=False).parse_args(words, exit_on_error=False, print_error=False)[1].arguments


@pytest.mark.parametrize(
    "words",
    [
        ("scale", "chat", "--replicas", "0.5"),
        ("scale", "chat", "--replicas", "5e-1"),
        ("scale", "chat", "--drain-seconds", "nan"),
        ("scale", "chat", "--cluster", ""),
        ("scale", "chat", "--site", ""),
        ("publish", "m:1", "folder", "--gpus", "0.5"),
        ("start", "m:1", "-n", "1.5"),
    ],
    ids=" ".join,
)
def test_a_value_that_would_be_changed_is_refused(words):
    with pytest.raises(CycloptsError, match=r"it (must be|is empty)"):
        parsed(*words)


def test_other_values_arrive_as_they_were_typed():
    words = "--replicas", "2.0", "--drain-seconds", "0.5", "--wait", "--param", "a=1.5", "--param", "b=[1]"
    expected = {"replicas": 2, "drain_seconds": 0.5, "wait": True, "param": ["a=1.5", "b=[1]"]}
    assert parsed("scale", "chat", *words) == {"name": "chat", **expected}


def test_a_removal_may_follow_a_comma():
    assert split_commas(["a=1,b-,c=x,y"]) == ["a=1", "b-", "c=x,y"]
