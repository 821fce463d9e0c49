"""What a version says of its source has no secret, and optimizer state is pointed out."""

import re

import pytest

from tests.support.policy.scheduling import Fleet, manifest
from weightline.controller.leader.term import _encoded
from weightline.origin.layout import Claim, version_key
from weightline.publish.selection import Selection
from weightline.publish.sources.base import SourceFile
from weightline.publish.upload import _tell_of_optimizer_state
from weightline.records.versions import without_secrets


@pytest.mark.parametrize(
    ("source", "kept"),
    [
        ("https://me:p@ss@host:8/a/m.gguf?X-Amz-Signature=s#f", "https://host:8"),
        ("HTTPS://token@host?sig=a/b@c", "HTTPS://host"),
        ("http://host/a;jsessionid=s/m.gguf", "http://host"),
        ("s3://key:secret@bucket/a@b", "s3://bucket/a@b"),
        ("az://container/a?sv=1&sig=s", "az://container/a"),
        ("abfss://container@account.example/a", "abfss://container@account.example/a"),
        ("hf://gpt2@abc", "hf://gpt2@abc"),
        ("hf://me:secret@org/m@abc/onnx", "hf://org/m@abc/onnx"),
        ("oci://host:5000/m@sha256:ab", "oci://host:5000/m@sha256:ab"),
        ("/models/a#1/\udcff", "/models/a#1/?"),
    ],
)
def test_an_address_is_kept_without_its_secrets(source, kept):
    assert without_secrets(source) == without_secrets(kept) == kept


def test_it_goes_with_the_claim_and_changes_no_hash():
    """Restores and other sites save a version from its claim, and the catalog rewrites a lost one."""
    plain = Claim(manifest("m:1"), 1)
    claim = Claim(manifest("m:1"), 1, published_from="hf://o/m@c", published_by="trainer")
    (fleet := Fleet(1)).submit(Claim.read(version_key("m:1"), claim.encoded()).to_save(None))
    assert Claim.of(fleet.catalog.versions["m:1"]) == claim
    assert (claim.taken, _encoded(claim.to_save(0))) == (plain.taken, _encoded(plain.to_save(0)))


MODEL = ["model.safetensors", "optimizer.json", "optimum/model.onnx", "optimized.bin", "optimizer.py"]


@pytest.mark.parametrize(
    "state",
    [
        ["optimizer.pt"],
        ["optimizer.bin", "optimizer_1.bin"],
        ["optimizer_0/__0_0.distcp", "optimizer_0/.metadata"],
        [f"global_step9/bf16_zero_pp_rank_{rank}_mp_rank_00_optim_states.pt" for rank in range(64)],
        ["iter_1/mp_rank_00/distrib_optim.pt"],
        ["rank0-of-2-optimizer.pt", "rank1-of-2-optimizer.pt"],
        ["9/opt_state/d/0"],
        [],
    ],
)
def test_the_advice_leaves_out_just_the_optimizer_state(state, caplog):
    _tell_of_optimizer_state([SourceFile(path, 1000) for path in MODEL + state])
    selection = Selection("m", exclude=re.findall("--exclude '(.*?)'", caplog.text))
    assert [path for path in MODEL + state if selection.wants(path)] == MODEL
    assert bool(caplog.text) == bool(state)
