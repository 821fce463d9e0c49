"""A publisher relies on a file that the origin has only once it has read that."""

import pytest

from tests.support.origin.stand_in import noise, read_all, save, write_folder


@pytest.mark.parametrize("size", [30_000, 2_000_000, 20_000_000])
async def test_a_new_version_is_not_saved_on_a_file_that_has_rotted(origin, tmp_path, size):
    files = {"shared": noise(size)}
    first = await save(origin.writer(), "m:1", write_folder(tmp_path / "1", files))
    origin.holding(files["shared"]).write_bytes(noise(size)[:-4] + b"rot!")
    second = await save(origin.writer(), "m:2", write_folder(tmp_path / "2", files))
    assert (
        await read_all(origin.reader(), second.files) == await read_all(origin.reader(), first.files) == files
    )
