import pytest

from weightline.records.reasons import WeightlineError
from weightline.records.units import format_bytes, parse_bytes, parse_rate, parse_seconds, parse_setting


@pytest.mark.parametrize(
    ("text", "expected"),
    [
        ("4GB", 4 * 10**9),
        ("128MiB", 128 * 2**20),
        (" 3.8 tb ", 38 * 10**11),
        ("160Mi", 160 * 2**20),
        (3.5e12, 35 * 10**11),
        ("1_000", 1000),
        ("1e9", 10**9),
        (4096, 4096),
    ],
)
def test_sizes_as_people_write_them(text, expected):
    assert parse_bytes(text) == expected


@pytest.mark.parametrize("text", ["", "GB", "-1", "1,5GB", "4 gigs", "100MB/s", "nan", "3.5"])
def test_unclear_sizes_are_refused_by_name(text):
    with pytest.raises(WeightlineError, match=repr(text)):
        parse_bytes(text)


@pytest.mark.parametrize(
    "text", ["12.5GB/s", "12.5GB", "100Gbit/s", "100 Gbps", "100gbps", "12.5GBps", "12.5 GB/sec", 12.5e9]
)
def test_rates_as_people_write_them(text):
    assert parse_rate(text) == 125 * 10**8


@pytest.mark.parametrize("text", ["100G", "100g/s", "100Gb", "100gb/s", "100Mb/s", "100 Gib/s"])
def test_a_rate_that_may_be_bits_or_bytes_is_refused(text):
    with pytest.raises(WeightlineError, match="ambiguous"):
        parse_rate(text)


@pytest.mark.parametrize(
    ("key", "value"),
    [("disk_bytes", 3.5), ("disk_bytes", 3800), ("link_bytes_per_s", 100), ("bytes_per_s", "12.5")],
)
def test_a_forgotten_unit_is_refused(key, value):
    with pytest.raises(WeightlineError, match="add a unit"):
        parse_setting(key, value)


def test_durations_take_units():
    assert [parse_seconds(text) for text in (90, "1.5", "250ms", "15m", "7d")] == [90, 1.5, 0.25, 900, 604800]


def test_formatting_never_uses_an_exponent():
    assert [format_bytes(size) for size in (0, 999, 999_700, 140 * 10**9)] == [
        "0 B",
        "999 B",
        "1 MB",
        "140 GB",
    ]
