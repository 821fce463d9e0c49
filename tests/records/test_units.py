import pytest

from weightline.records.reasons import WeightlineError
from weightline.records.units import format_bytes, parse_bytes


@pytest.mark.parametrize(
    ("text", "expected"),
    [
        ("4GB", 4 * 10**9),
        ("128MiB", 128 * 2**20),
        ("6.25MB/s", 6_250_000),
        (" 3.8 tb ", 38 * 10**11),
        ("160Mi", 160 * 2**20),
        ("100Gbit/s", 125 * 10**8),
        ("100 Gbps", 125 * 10**8),
        ("125MBps", 125 * 10**6),
        ("1_000", 1000),
        ("1e9", 10**9),
        (4096, 4096),
    ],
)
def test_sizes_as_people_write_them(text, expected):
    assert parse_bytes(text) == expected


@pytest.mark.parametrize("text", ["", "GB", "-1", "1,5GB", "4 gigs", "100Mb/s", "nan"])
def test_unclear_sizes_are_refused_by_name(text):
    with pytest.raises(WeightlineError, match=repr(text)):
        parse_bytes(text)


def test_formatting_never_uses_an_exponent():
    assert [format_bytes(size) for size in (0, 999, 999_700, 140 * 10**9)] == [
        "0 B",
        "999 B",
        "1 MB",
        "140 GB",
    ]
