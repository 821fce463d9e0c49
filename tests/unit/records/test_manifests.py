"""Names and paths that a version may and may not have."""

from pathlib import PurePosixPath

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from weightline.records.limits import MAX_FILES
from weightline.records.manifests import check_files, check_paths
from weightline.records.names import check_name, check_version
from weightline.records.reasons import WeightlineError

SHA = "a" * 64


@pytest.mark.parametrize("name", ["m:1", "meta-llama/Llama-3.1-8B:v1.0_fp8", "a/b/c:2027-01-05"])
def test_good_version_names(name):
    check_files(name, [("a b+c/é.json", 0, SHA)])


@pytest.mark.parametrize(
    "name", ["", "m", "m:", ":1", "m:1:2", "m:1\n", "../m:1", "a//b:1", "m:a/b", "m+n:1", "-m:1"]
)
def test_bad_version_names(name):
    with pytest.raises(WeightlineError, match="not a version name"):
        check_version(name)


@pytest.mark.parametrize("name", ["", "..", "a/b", "a b", "m" * 65])
def test_bad_machine_names(name):
    with pytest.raises(WeightlineError, match="not a machine name"):
        check_name("machine", name)


@pytest.mark.parametrize(
    ("files", "cause"),
    [
        ([], "at least one"),
        ([("/etc/passwd", 1, SHA)], "absolute"),
        ([("a/../../b", 1, SHA)], r"has '\.\.'"),
        ([("a/", 1, SHA)], "empty or"),
        ([("a\0b", 1, SHA)], "control character"),
        ([("é" * 128, 1, SHA)], "part of over"),
        ([("a", 1, SHA), ("a", 1, SHA)], "twice"),
        ([("a/b/c", 1, SHA), ("a-b", 1, SHA), ("a", 1, SHA)], "both a file and the folder"),
        ([("a", -1, SHA)], "-1 bytes"),
        ([("a", 1, "../x")], "hexadecimal"),
        ([("a", 1, SHA), ("b", 2, SHA)], "different size"),
        ([(str(n), 1, SHA) for n in range(MAX_FILES + 1)], "limit"),
    ],
    ids=lambda value: value if isinstance(value, str) else "",
)
def test_bad_files(files, cause):
    with pytest.raises(WeightlineError, match=cause):
        check_files("m:1", files)


@settings(derandomize=True, max_examples=500, deadline=None)
@given(st.lists(st.text("ab./", min_size=1, max_size=5), min_size=1, max_size=3))
def test_accepted_paths_are_distinct_files_inside_the_folder(paths):
    try:
        check_paths(paths)
    except WeightlineError:
        return
    placed = [PurePosixPath("/model") / path for path in paths]
    assert len(set(placed)) == len(paths)
    assert all(PurePosixPath("/model") in path.parents and ".." not in path.parts for path in placed)
    assert not any(one in other.parents for one in placed for other in placed)
