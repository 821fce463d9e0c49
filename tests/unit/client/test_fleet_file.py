"""The file of `apply`: how it is read and written, and which line a mistake is said to be on."""

import pytest
from hypothesis import given
from hypothesis import strategies as st
from msgspec import to_builtins

from weightline.client.fleet_file import FIELDS, LAST_LINE, FleetFile, as_text, without_defaults
from weightline.records.reasons import WeightlineError
from weightline.records.views import DeploymentPatch, DeploymentView

GOOD = '''# [deployments.comment]
[deployments.chat]
version = "m:1"
params.prompt = """
[deployments.text]
gpus = 'x'
"""

[deployments."team/a.b"]
version = "m:1"
drain_s = 5
attachments = { sql = { version = "lora:1" } }
'''


def mistake(text: str | bytes) -> str:
    with pytest.raises(WeightlineError) as refusal:
        FleetFile("f.toml", text if isinstance(text, bytes) else text.encode())
    return str(refusal.value)


@pytest.mark.parametrize("encoding", ["utf-8", "utf-8-sig", "utf-16"])
@pytest.mark.parametrize("newline", ["\n", "\r\n"])
def test_what_any_editor_saves_reads_the_same(encoding, newline):
    assert FleetFile("f", GOOD.replace("\n", newline).encode(encoding)).entries == {
        ("deployments", "chat"): {"version": "m:1", "params": {"prompt": "[deployments.text]\ngpus = 'x'\n"}},
        ("deployments", "team/a.b"): {"version": "m:1"},
        ("deployments", "team/a.b", "attachments", "sql"): {"version": "lora:1"},
    }
    assert "line 13, " in mistake(f"{GOOD}gpus = -1".replace("\n", newline).encode(encoding))


@pytest.mark.parametrize(
    ("more", "line", "said"),
    [
        ("replcas = 2", 13, "did you mean `replicas`?"),
        ('replicas = "2"', 13, "Expected `int`"),
        ("min_ready_s = nan", 13, "min_ready_s"),
        ('key = "k"', 13, "unknown"),
        ("labels = { a = 1 }", 13, "Expected `str`"),
        ("gpus = ", 13, "not a valid TOML"),
        ('runtime = "cut', 13, "not a valid TOML"),
        ("[deployments.chat]", 13, "twice"),
        ("\n[deployment.x]", 14, "did you mean `deployments`?"),
        ("[deployments.x]\nreplicas = 1", 13, "needs `version`"),
        ('[deployments.llama-3.1]\nversion = "m:1"', 13, "in quotes"),
        ('[deployments."a b"]\nversion = "m:1"', 13, "not a deployment name"),
        ('[[deployments.x]]\nversion = "m:1"', 13, "must be a table"),
        ('[deployments.chat.attachments.x]\nversion = "m:1"\nreplicas = 0', 15, ">= 1"),
        ("[keep.m]\ncopies = 1", 13, "no tag"),
        ("[retain.m]\nlast = 1\ndry_run = true", 15, "unknown"),
    ],
)
def test_a_mistake_is_named_with_its_line(more, line, said):
    message = mistake(GOOD + more)
    assert f"line {line}," in message and said in message


def test_several_mistakes_are_told_at_once_and_bytes_that_are_no_text_have_a_line_too():
    message = mistake(GOOD + "gpus = -1\n[teams.x]\nquota = 1")
    assert "line 13," in message and "line 15," in message
    assert "line 13:" in mistake(GOOD.encode() + b"# caf\xe9")


def test_an_export_that_is_cut_anywhere_is_refused():
    text = as_text(FleetFile("f", GOOD.encode()).entries)
    for length in range(text.index(LAST_LINE) + len(LAST_LINE)):
        mistake(text[:length])


@given(st.dictionaries(st.text(), st.text(), min_size=1))
def test_any_param_is_written_so_that_it_reads_back(params):
    entries = {("deployments", "a.b"): {"version": "m:1", "params": params}}
    assert FleetFile("f", as_text(entries).encode()).entries == entries


def test_a_reply_with_nothing_set_equals_an_entry_with_nothing_set():
    """Otherwise a new field of the API would make every deployment differ, at each `apply`."""
    plain = DeploymentView("d", "m:1", 0, None, None, {}, {}, None, 0, 5.0, {}, 0, False, None, 0.0)
    assert without_defaults("deployments", to_builtins(plain)) == {
        "version": "m:1",
        "replicas": 0,
        "machines": 1,
    }
    assert without_defaults("teams", {"gpus": 0}) == {"gpus": 0}


def test_each_field_of_a_deployment_can_be_read_back_and_changed_alone():
    readable, changeable = DeploymentView.__struct_encode_fields__, DeploymentPatch.__struct_encode_fields__
    assert FIELDS["deployments"].keys() <= {*readable} & {*changeable}
