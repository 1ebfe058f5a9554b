from ipaddress import ip_address

import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st

from hypersum.analysis.addresses import MAX_LIST_BYTES, Addresses, address_text
from hypersum.analysis.selection import Rollup, Selection, hours_text, parse_hours
from hypersum.errors import HypersumError

CLEAN = Addresses.parse(["192.0.2.0/24", "2001:db8::/32", "198.51.100.7"])


def read(tmp_path, data):
    (tmp_path / "list.txt").write_bytes(data)
    return Addresses.parse([f"@{tmp_path}/list.txt"], files=True)


@pytest.mark.parametrize(
    "data",
    [
        b"\xef\xbb\xbf192.0.2.0/24\r\n2001:DB8::/32\r\n\r\n198.51.100.7",
        b"192.0.2.77/24\r2001:0db8:0:0::1/32\r198.51.100.7/32\r",
        b"# caf\xe9, 10.0.0.1\n 192.0.2.0/24 # lab\n// 10.0.0.2\n"
        b"2001:db8::/32 ; SBL1\n; 10.0.0.3\n198.51.100.7\n",
        b'"192.0.2.0/255.255.255.0","2001:db8::/32",\n198[.]51[.]100[.]7;;\n',
        b"192.0.2.0/24;2001:db8::/32\t198.51.100.7\xc2\xa0\n198.51.100.7",
        b"192.0.2.0 - 192.0.2.99\n192.0.2.100:192.0.2.255\n2001:db8::/32\n198.51.100.7",
    ],
)
def test_lists_as_people_save_them(tmp_path, data):
    assert read(tmp_path, data) == CLEAN


@pytest.mark.parametrize(
    ("data", "message"),
    [
        (b"192.0.2.1\n\n192.0.2.256\n", "line 3: '192.0.2.256' is not an address"),
        (b"192.0.2.010\n", "line 1: '192.0.2.010'"),  # Octal to some tools, and decimal to others.
        (b"192.0.2.9-192.0.2.1\n", "line 1"),
        (b"192.0.2.9-::1\n", "line 1"),
        (b"3221225985\n", "line 1"),
        ("192.0.2.1\r\n".encode("utf-16"), "save the list as UTF-8"),
        (b"#" * (MAX_LIST_BYTES + 1), "limited to 16 MiB"),
    ],
    ids=range(7),
)
def test_a_bad_list_is_refused_with_the_cause(tmp_path, data, message):
    with pytest.raises(HypersumError, match=message):
        read(tmp_path, data)


def test_an_empty_list_selects_nothing_rather_than_everything(tmp_path):
    assert read(tmp_path, b"# none today\n") == Addresses()
    selection = Selection.parse("2027-01-04", src=[f"@{tmp_path}/list.txt"], files=True)
    assert selection.filter.src == Addresses()


def test_files_are_read_only_where_allowed(tmp_path):
    (tmp_path / "secret").write_text("192.0.2.1")
    with pytest.raises(HypersumError, match="is not an address"):
        Selection.parse("2027-01-04", src=[f"@{tmp_path}/secret"])


@pytest.mark.parametrize(
    "options",
    [
        {"days": "2027-01-04..2027-01-03"},
        {"days": "2020-01-01..2027-01-03"},
        {"days": "2027-01-04.."},
        {"days": "2027-01-03..2027-01-04", "version": 1},
        {"so_far": True, "version": 1},
        {"version": 0},
        {"days": "2026-11-01..2027-01-04", "hour": "0-20"},
        *({"hour": hour} for hour in ("24", "14-9", "", "-1", "9-", "\u0663")),
        *({"rollup": rollup} for rollup in ("33", "24,129", "", "48,24")),
        {"min_packets": -1},
        {"min_packets": 2**64},
        {"src": [""]},
    ],
    ids=str,
)
def test_nonsense_is_refused(options):
    with pytest.raises(HypersumError):
        Selection.parse(**{"days": "2027-01-04"} | options)


def test_ranges_include_both_ends():
    selection = Selection.parse("2026-12-31..2027-01-02", hour="9-11,23", rollup="24")
    assert selection.days == ("2026-12-31", "2027-01-01", "2027-01-02")
    assert (selection.hours, selection.rollup) == ((9, 10, 11, 23), Rollup(24, 128))


@given(st.sets(st.integers(0, 23), min_size=1))
def test_hours_read_back(hours):
    assert parse_hours(hours_text(sorted(hours))) == tuple(sorted(hours))


def test_a_mapped_address_is_written_the_same_by_every_python():
    assert address_text(ip_address("::ffff:1.2.3.4").packed) == "::ffff:1.2.3.4"


@given(st.data(), st.sampled_from([4, 16]))
def test_set_algebra_equals_comparing_numbers(data, width):
    points = [n % 256**width for near in (0, 256, 2 ** (4 * width)) for n in range(near - 2, near + 3)]
    ranges = st.lists(st.lists(st.sampled_from(points), min_size=2, max_size=2).map(sorted), max_size=4)
    left, right = data.draw(ranges), data.draw(ranges)
    a, b = (Addresses.of((lo.to_bytes(width), hi.to_bytes(width)) for lo, hi in r) for r in (left, right))
    words = np.array([divmod(n, 2**64)[-(width // 8 or 1) :] for n in points], np.uint64)
    in_a, in_b = (np.array([any(lo <= n <= hi for lo, hi in r) for n in points]) for r in (left, right))
    for found, expected in (a, in_a), (~a, ~in_a), (a | b, in_a | in_b), (a & b, in_a & in_b):
        assert found.holds(words).tolist() == expected.tolist()
