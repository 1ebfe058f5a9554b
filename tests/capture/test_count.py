"""Windows, hours, skipping, leaves and threads."""

import io
import threading
from collections import Counter
from concurrent.futures import Future
from contextlib import closing
from itertools import count as forever
from types import SimpleNamespace

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from hypersum.capture import cutting, leaves, parallel, piles
from hypersum.capture.cursor import read_packets
from hypersum.capture.pieces import count_piece
from hypersum.capture.threads import in_order, relay
from hypersum.errors import Refused
from tests.capture import forms
from tests.capture.counting import Trickle, count
from tests.capture.forms import COMPRESSORS, HOUR, NOON, V4, Ng, bulk, bulk_cells, ethernet, ip

FRAME = ethernet(ip(*V4))
NG = Ng()
START = NG.section() + NG.interface()


@settings(max_examples=150, deadline=None, derandomize=True)
@given(
    st.lists(st.tuples(st.none() | st.integers(NOON - 4000, NOON + 4000), st.integers(0, 21)), max_size=200),
    st.integers(NOON - 1, NOON),
    st.integers(1, 9),
    st.integers(0, 30),
    st.integers(1, 3),
    st.sampled_from([2000, 10**6]),
)
def test_any_windows_skip_and_threads_give_each_packet_once(plan, last_s, size, skip, threads, room):
    frames, keys = forms.traffic(22)
    plan = [*plan, (last_s, 0)]
    data = START + b"".join(
        NG.simple(frames[n][1]) if second is None else NG.packet(second * 10**6, frames[n][1])
        for second, n in plan
    )
    seconds = [next(second for second, _ in plan if second)]
    for second, _ in plan:
        seconds.append(second or seconds[-1])
    counted = [(index, seconds[index + 1], keys[n][1:]) for index, (_, n) in enumerate(plan)][skip:]

    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(cutting, "WINDOW_PACKETS", size)
        patch.setattr(piles, "MIN_SIFTED", size)
        patch.setattr(piles, "TABLE_BYTES", 160)
        patch.setattr(leaves, "LEAF_BYTES", 3 * room)
        result = count(data, skip=skip, threads=threads)
        assert result == count(data, skip=skip)

    census = result.census
    assert result.cells == Counter((second // 3600, *key) for _, second, key in counted)
    assert (census.first, census.end) == (0, len(plan))
    for hour in census.hours:
        within = [
            (index // size, second) for index, second, _ in counted if second // 3600 == hour.epoch_hour
        ]
        windows = sorted({window for window, _ in within})
        assert [window for run in hour.windows for window in range(*run)] == windows
        assert len(hour.windows) == sum(window - 1 not in windows for window in windows)
        assert (hour.first_s, hour.last_s) == (min(s for _, s in within), max(s for _, s in within))
        assert sum(leaf.epoch_hour == hour.epoch_hour for leaf in result.leaves) >= len(windows) / 64


@pytest.mark.parametrize("form", ["plain", "zstd", "zstd frames", "gzip members"])
def test_a_large_file_across_midnight_is_the_same_on_threads(form, tmp_path):
    rng, size = np.random.default_rng(1), 1_650_001
    seconds = NOON + 12 * 3600 - 100 + np.arange(size) // 10_000 + rng.integers(0, 2, size)
    sources = rng.zipf(1.2, size) % 3000
    data = bulk(seconds, sources)
    if form != "plain":
        data = forms.members(COMPRESSORS[form[:4]], data, 10**9 if form == "zstd" else 3_000_001)
    (path := tmp_path / "large").write_bytes(data)
    with path.open("rb") as file:
        counted = count(file, threads=4)
    assert counted == count(data)
    assert counted.cells == bulk_cells(seconds, sources)
    assert [hour.windows for hour in counted.census.hours] == [((0, 10),), ((9, 17),)]


@pytest.mark.parametrize("write", forms.FORMATS.values(), ids=forms.FORMATS)
@pytest.mark.parametrize("chunk_bytes", [7, 300])
def test_threads_that_take_turns_give_the_same_count_and_the_same_refusal(
    write, chunk_bytes, tmp_path, monkeypatch
):
    def outcome(path, threads):
        try:
            with path.open("rb") as file:
                return count(file, threads=threads)
        except Refused as error:
            return str(error)

    monkeypatch.setattr(parallel, "FILE_CHUNK_BYTES", chunk_bytes)
    monkeypatch.setattr(cutting, "WINDOW_PACKETS", 4)
    data, path, refusals = write(forms.traffic(20)[0]), tmp_path / "capture", 0
    damaged_twice = data[:500] + bytes(200) + data[700:1200] + b"\xff" * 200 + data[1400:]
    for variant in data, data[:-9], data[:20], b"", damaged_twice:
        path.write_bytes(variant)
        expected = outcome(path, 1)
        assert outcome(path, 3) == expected
        refusals += isinstance(expected, str)
    assert refusals


def test_a_growing_file_and_its_rest_add_up_to_the_finished_file():
    packets, keys = forms.traffic(100)
    data = forms.pcap(packets)
    short = count(data[:3001])
    rest = count(COMPRESSORS["xz"](data), skip=short.census.end)
    assert short.cells + rest.cells == Counter(keys)
    assert short.census.head == rest.census.head != count(forms.pcap(packets[1:])).census.head


def test_times_from_1970_to_9999():
    last = 253_402_300_799
    assert count(forms.pcap([(0, FRAME), (2**32 - 1, FRAME)])).cells == {(0, *V4): 1, (2**32 // 3600, *V4): 1}
    assert count(forms.erf([(2**31, FRAME)])).cells == {(2**31 // 3600, *V4): 1}
    assert count(START + NG.packet(last * 10**6, FRAME)).census.hours[0].last_s == last
    for resolution, offset_s, ticks in (
        (0, 0, last + 1),
        (6, -2, 10**6),
        (0, 0, 2**64 - 1),
        (0, 2**63 - 1, 2**63 + 9),
    ):
        start, timed = START + NG.interface(1, resolution, offset_s), NG.packet(NOON * 10**6, FRAME)
        impossible = NG.packet(ticks, FRAME, interface=1)
        assert count(start + impossible + timed + impossible).cells == {(HOUR, *V4): 3}
        with pytest.raises(Refused, match="no packet has a timestamp from 1970 to 9999"):
            count(start + impossible)


def test_untimed_packets_wait_for_a_time_up_to_a_limit():
    timed = NG.packet(NOON * 10**6, FRAME)
    assert count(START + NG.simple(FRAME) * 250_000 + timed).cells == {(HOUR, *V4): 250_001}
    with pytest.raises(Refused, match="no packet has a timestamp"):
        count(START + NG.simple(FRAME))
    with pytest.raises(Refused, match="none of the first 1,000,000 packets"):
        count(START + NG.simple(b"") * 1_000_000 + timed)


@pytest.mark.parametrize(("step_s", "limit"), [(3600, 2000), (86400, 400)])
def test_limits_on_hours_and_days(step_s, limit):
    seconds, sources = NOON + np.arange(3 * limit) % limit * step_s, np.arange(3 * limit)
    assert count(bulk(seconds, sources)).cells == bulk_cells(seconds, sources)
    with pytest.raises(Refused, match="limit of 2,000 hours or 400 days"):
        count(bulk([*seconds, NOON - step_s], [*sources, 0]))


def test_the_first_packet_is_read_with_no_more_than_the_next_header():
    stream = Trickle(forms.pcap([(NOON, FRAME)] * 9), iter(lambda: 10, 0))
    [first] = read_packets(stream, None, last=True, skip=0, end=1)
    assert (first.details["second"].tolist(), stream.file.tell()) == ([NOON], 100)


@pytest.mark.parametrize("threads", [1, 3])
@pytest.mark.parametrize("compress", [bytes, *COMPRESSORS.values()], ids=["plain", *COMPRESSORS])
def test_errors_of_the_stream_and_callbacks_pass_through_and_leave_no_thread(compress, threads):
    data, error = compress(forms.pcap(forms.traffic(200)[0])), ConnectionResetError("cut in transit")

    def fail(_=None):
        raise error

    before = set(threading.enumerate())
    for stream, options in [
        (Trickle(data, (99 if reads < 9 else fail() for reads in forever())), {"on_leaf": id}),
        (io.BytesIO(data), {"on_leaf": fail}),
    ]:
        with pytest.raises(ConnectionResetError) as caught:
            count_piece(stream, None, last=True, sample_stride=1, threads=threads, **options)
        assert caught.value is error
    assert set(threading.enumerate()) <= before


@pytest.mark.parametrize("failing", ["start", "first", "second"])
def test_a_relay_keeps_each_steps_order_and_stops_at_the_first_failure(failing):
    seen, overtaken = {"start": [], "first": [], "second": []}, threading.Event()

    def step(name):
        def take(number):
            if name == "start" and number == 5:
                assert overtaken.wait(60)
            elif name == "start" and number == 7:
                overtaken.set()
                raise KeyError(number)
            if name == failing and number == 5:
                raise ValueError(number)
            seen[name].append(number)
            return number

        return take

    with closing(relay(3, step("start"), [step("first"), step("second")])) as results:
        assert [next(results) for _ in range(5)] == seen["second"] == [0, 1, 2, 3, 4]
        with pytest.raises(ValueError, match="5"):
            next(results)
    assert seen["second"] == [0, 1, 2, 3, 4]
    assert seen["first"] == list(range(7 if failing == "second" else 5))


def test_work_is_handed_out_ahead_even_when_results_are_ready():
    taken = []
    pool = SimpleNamespace(submit=lambda work, item: (future := Future()).set_result(work(item)) or future)
    results = in_order(pool, 3, str, (taken.append(n) or n for n in range(6)))
    assert [(result, len(taken)) for result in results] == list(
        zip("012345", [3, 4, 5, 6, 6, 6], strict=True)
    )
