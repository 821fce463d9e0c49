"""What is taken out of the replies to a team."""

from types import SimpleNamespace

import pytest
from msgspec import json

from weightline.controller.api.viewer import WHOLE_FLEET, Viewer
from weightline.records.starts import StartSpec, start_id

VIEWER, HIDDEN = Viewer("a", {"a", "b"}), "(another team's)"


def censored(reply: object, viewer: Viewer = VIEWER) -> object:
    return json.decode(viewer.censor(json.encode(reply)))


@pytest.mark.parametrize(
    "shape",
    [
        lambda text: {"params": {"x": '"}'}, "reason": {"code": "c", "message": text}},
        lambda text: {"decisions": ['"first"', text], "others": [{"why": text}]},
        lambda text: {"notices": [text, text], "notice": text, "problem": text, "spared": {"a/m:1": text}},
    ],
)
def test_sentences_lose_other_teams_names_and_no_others(shape):
    text = "{} holds 'a/m:1' in '{}', not meta/m:1, a/b/c:1 or /srv/b/x; \\ it waits for {}."
    reply = shape(text.format("b/d", "b/x/m:1~0", "b/chat"))
    assert censored(reply) == shape(text.format(*[HIDDEN] * 3))
    assert censored(reply, WHOLE_FLEET) == reply


@pytest.mark.parametrize(
    "text",
    [
        "in site s1, the deployment {0}, a/d, {0} needs a/m:1 to start replicas",
        "it is attached to the deployment {}",
        "has its GPUs held back for deployment {}, which is ahead in the queue",
    ],
)
@pytest.mark.parametrize("name", ["trial-for-acme", "lab/trial", "b/d"])
def test_a_team_is_told_of_no_deployment_but_its_own(text, name):
    assert censored({"message": text.format(name)}) == {"message": text.format(HIDDEN)}


def test_a_team_is_told_of_no_start_but_its_own_unless_it_gave_the_id():
    own, other = start_id(1.0), start_id(2.0)
    starts = {
        id: SimpleNamespace(deployment=None, owner=None, spec=StartSpec(version))
        for id, version in ((own, "a/m:1"), (other, "b/m:1"))
    }
    viewer, refusal = Viewer("a", {"a", "b"}, starts), {"message": f"'{other}' is not a known start"}
    assert censored({"why": f"{own} yields to {other}."}, viewer) == {"why": f"{own} yields to {HIDDEN}."}
    assert censored(refusal, viewer) == refusal


def test_a_base_is_named_only_if_the_team_may_use_it():
    shown = [censored({"base": base})["base"] for base in ("a/m:1", "m:1", None, "b/m:1")]
    assert shown == ["a/m:1", "m:1", None, HIDDEN]


def test_a_notice_about_another_teams_version_is_left_out():
    notices = [
        f"the origin has lost 'a/x.bin' of {name}" for name in ("b/m:1", "a/m:1", "m:1", "b/m:1, a/m:1")
    ]
    assert list(filter(VIEWER.may_read, notices)) == notices[1:]
    assert all(map(WHOLE_FLEET.may_read, notices))


def test_a_teams_own_text_stays_as_it_is():
    reply = {"params": {"k": "v", "message": "b/x"}, "path": "b/w.bin", "text": '{"message":"b/x"}'}
    assert censored(reply) == reply
