"""A hash in a file's name does not make the file one of several parts."""

import pytest

from weightline.publish.completeness import Completeness

HASH = "cecvlmzu5szfhdtccvavnhbe3of63hnniwbn2azrulshvlpxwf3u"


@pytest.mark.parametrize(
    ("name", "gaps"), [(f"{HASH}.main.cpp", 0), (f"{HASH}-2-of-3.bin", 1), ("model.gguf.part2of3", 1)]
)
def test_only_a_count_outside_a_hash_is_a_count_of_parts(name, gaps):
    assert len(list(Completeness({name: 1}, ()).of_names((".bin", ".gguf")))) == gaps
