from ipaddress import ip_address

import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st

from hypersum.analysis.shared.addresses import Addresses
from hypersum.analysis.shared.notation import address_text
from hypersum.analysis.shared.selection import Lengths, Rollup, Selection
from hypersum.analysis.shared.times import days_text, hours_text, parse_hours, parse_time
from hypersum.errors import HypersumError


def parse_days(text, **options):
    return tuple(parse_time(text, **options))


def read(tmp_path, data):
    (tmp_path / "list.txt").write_bytes(data)
    return Addresses.parse([f"@{tmp_path}/list.txt"], files=True)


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
        {"days": "2010-01-01..2027-01-03"},
        {"days": "2027-01-04.."},
        {"days": "0d"},
        {"days": "2027-01-03..2027-01-04", "version": 1},
        {"so_far": True, "version": 1},
        {"version": 0},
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
    assert (selection.hours, selection.rollup) == (
        (9, 10, 11, 23),
        Rollup(Lengths(24, 128), Lengths(24, 128)),
    )


def test_spans_and_lists_of_days():
    assert parse_days("3d..2027-01-01,2027-01-05") == ("2026-12-30", "2026-12-31", "2027-01-01", "2027-01-05")
    assert days_text(parse_days("3d..2027-01-01,2027-01-05")) == "2026-12-30..2027-01-01,2027-01-05"
    assert parse_days("7d") == parse_days("7d..yesterday") and len(parse_days("7d")) == 7
    assert parse_days("2d", so_far=True) == parse_days("yesterday..today")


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
        assert found == Addresses.of(found.ranges()) == ~~found
    assert a.coarse(1).count() <= 1 and a.coarse(1) & a == a == a.coarse(2) & a
    low, high = sorted(data.draw(st.sampled_from(points)).to_bytes(width) for _ in range(2))
    assert list(a.near(low, high).ranges()) == [(lo, hi) for lo, hi in a.ranges() if lo <= high and hi >= low]
