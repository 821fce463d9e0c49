"""Which files the patterns take, and which stay hidden."""

import pytest

from tests.support.origin.stand_in import write_folder
from tests.support.publish.publishing import paths
from weightline.publish.selection import Selection
from weightline.publish.upload import upload
from weightline.records.reasons import WeightlineError


@pytest.mark.parametrize(
    ("patterns", "expected"),
    [
        ({}, ".gitattributes a.json a.pth original/b.pth sub/a.json"),
        ({"include": ["*.json"]}, "a.json sub/a.json"),
        ({"include": "**/*.json", "exclude": ["sub"]}, "a.json"),
        ({"exclude": ["original/", ".*"]}, "a.json a.pth sub/a.json"),
        ({"exclude": ["./original/*", "a.json"]}, ".gitattributes a.pth"),
    ],
)
async def test_patterns(origin, tmp_path, patterns, expected):
    names = ".git/config .cache/huggingface/x .gitattributes a.json a.pth original/b.pth sub/a.json"
    source = write_folder(tmp_path / "m", dict.fromkeys(names.split(), b"x"))
    assert await paths(origin, source, **patterns) == expected.split()


@pytest.mark.parametrize(
    ("patterns", "taken", "told"),
    [
        ({}, "ckpt/.metadata w", "'.aws', '.env', 'sub/.env'"),
        ({"include": ["*", "*.env"]}, "ckpt/.metadata w", "'.aws', '.env', 'sub/.env'"),
        ({"include": ["*", "sub/.env"], "exclude": ".aws"}, "ckpt/.metadata sub/.env w", "'.env'"),
        ({"include": ["w", ".aws"]}, ".aws/keys .aws/region w", "'.aws/.old', '.env', 'sub/.env'"),
        ({"include": ["*", ".*"]}, ".aws/.old .aws/keys .aws/region .env ckpt/.metadata sub/.env w", None),
        ({"include": ["*", ".aws/region"]}, ".aws/region ckpt/.metadata w", "'.aws', '.env', 'sub/.env'"),
        ({"exclude": ".*"}, "w", None),
    ],
)
async def test_hidden_files_are_taken_only_by_name(origin, tmp_path, caplog, patterns, taken, told):
    names = ".env .aws/keys .aws/region .aws/.old sub/.env ckpt/.metadata w"
    source = write_folder(tmp_path / "m", dict.fromkeys(names.split(), b"x"))
    assert await paths(origin, source, **patterns) == taken.split()
    assert [message.split(". To take")[0] for message in caplog.messages] == (
        [f"Left out as hidden: {told}"] if told else []
    )


@pytest.mark.parametrize("source", ["m", "./m/", "~/m", "{home}/m"])
@pytest.mark.parametrize("typed", ["m/sub/keys", "./m/sub/", "~/m/sub/k*", "{home}/m/sub/keys"])
async def test_a_pattern_may_spell_out_the_way_to_the_source(origin, tmp_path, monkeypatch, source, typed):
    write_folder(tmp_path / "m", {"sub/keys": b"x", "w": b"w"})
    monkeypatch.chdir(tmp_path)
    monkeypatch.setenv("HOME", str(tmp_path))
    source, typed = source.format(home=tmp_path), typed.format(home=tmp_path)
    assert await paths(origin, source, exclude=typed) == ["w"]
    assert await paths(origin, source, include=typed) == ["sub/keys"]


async def test_a_subfolder_with_the_sources_name_is_not_the_source(origin, tmp_path, monkeypatch):
    write_folder(tmp_path / "m", {"m/inner.bin": b"i", "outer.bin": b"o", "keys": b"x"})
    monkeypatch.chdir(tmp_path)
    assert await paths(origin, "m", include="m/*") == ["m/inner.bin"]
    assert await paths(origin, "m", exclude=["m/*.bin", "m/keys"]) == ["outer.bin"]


async def test_patterns_for_another_format_make_no_version_without_weights(origin, tmp_path):
    source = write_folder(tmp_path / "m", {"config.json": b"{}", "model.bin": b"w"})
    with pytest.raises(WeightlineError, match=r"'\*\.safetensors' matches nothing.*'model\.bin'"):
        await paths(origin, source, include=["*.safetensors", "*.json"])
    assert await paths(origin, source, include="*.json") == ["config.json"]
    assert len(await paths(origin, source, include=["*.safetensors", "*.bin", "*.json"])) == 2


MODEL = "config.json model.bin model.pth onnx/model.onnx private/keys.txt shard-2.dat w-Q4_K_M.dat w-f16.dat"


@pytest.mark.parametrize(
    ("typed", "meant"),
    [
        *(
            (slip, "private/keys.txt")
            for slip in ("privte", "privates", "pirvate", "prevate/*", "prevate*", "Private")
        ),
        *((other, "private/keys.txt") for other in ("private\\keys.txt", "runs,private", "'private'")),
        *((other, "model.bin") for other in (".bin", "*.{h5,bin}", "*.h5 *.bin", "*.BIN")),
        ("onxx", "onnx/model.onnx"),
    ],
)
async def test_a_mistyped_pattern_publishes_nothing(origin, tmp_path, typed, meant):
    source = write_folder(tmp_path / "m", dict.fromkeys(MODEL.split(), b"x"))
    with pytest.raises(WeightlineError, match=f"matches nothing, so '{meant}' would be published"):
        await paths(origin, source, exclude=typed)
    with pytest.raises(WeightlineError, match=f"matches nothing, so '{meant}' would be left out"):
        await paths(origin, source, include=["*.pth", typed])


async def test_patterns_that_serve_other_models_are_only_mentioned(origin, tmp_path, caplog):
    source = write_folder(tmp_path / "m", dict.fromkeys(MODEL.split(), b"x"))
    others = ["runs", "*.pt", "tf_model.h5", "shard-3.dat", "*hart*", "*.jsonl", "*Q4_K_L.dat", "*bf16.dat"]
    assert await paths(origin, source, exclude=[*others, ".git"]) == MODEL.split()
    assert caplog.messages == [f"Nothing in the source matches --exclude {', '.join(map(repr, others))}."]


async def test_a_folder_is_hidden_even_if_a_model_might_have_a_file_of_its_name(origin, tmp_path):
    source = write_folder(tmp_path / "m", {".metadata/passwords": b"x", "w": b"w"})
    assert await paths(origin, source) == ["w"]


async def test_naming_only_a_hidden_file_does_not_make_a_version_of_it_alone(origin, tmp_path):
    source = write_folder(tmp_path / "m", {".vocabulary": b"x", "w": b"w"})
    with pytest.raises(WeightlineError, match="only hidden files"):
        await paths(origin, source, include=".vocabulary")


async def test_a_folder_that_git_keeps_with_a_hidden_file_is_an_empty_folder(origin, tmp_path):
    names = ["e/1/.gitkeep", "e/.gitkeep", "full/.gitkeep", "full/w", "logs/.gitkeep"]
    folders = []
    source = write_folder(tmp_path / "m", dict.fromkeys(names, b""))
    await upload(source, origin.writer(), exclude=["logs"], on_plan=lambda plan: folders.extend(plan.folders))
    assert folders == ["e/1"]


PATHS = ["s/k", "a/s/k", "a/b/s/k", "a/xs/k", "a/k", "w"]


@pytest.mark.parametrize(
    ("pattern", "matched"),
    [
        ("**/s/**", "s/k a/s/k a/b/s/k"),
        ("./**/s/k", "s/k a/s/k a/b/s/k"),
        ("a/**/s/*", "a/s/k a/b/s/k"),
        ("**/a/**/k", "a/s/k a/b/s/k a/xs/k a/k"),
        ("/m/**/s/k", "s/k a/s/k a/b/s/k"),
    ],
)
def test_two_stars_stand_for_any_folders_or_none(pattern, matched):
    assert list(filter(Selection("/m", (), pattern).excludes, PATHS)) == matched.split()
    assert list(filter(Selection("/m", pattern).wants, PATHS)) == matched.split()


@pytest.mark.parametrize("start", ["{source}/", "./", "/"])
async def test_a_path_from_the_top_does_not_mean_its_namesakes(origin, tmp_path, start):
    source = write_folder(tmp_path / "m", dict.fromkeys(("w", ".key", "draft/w", "draft/.key"), b"x"))
    start = start.format(source=source)
    assert await paths(origin, source, exclude=[f"{start}w"]) == ["draft/w"]
    assert await paths(origin, source, include=["*", f"{start}.key"]) == [".key", "draft/w", "w"]
