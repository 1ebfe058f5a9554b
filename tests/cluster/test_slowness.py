"""The probes' readings, and the coordinator's verdict on them."""

import asyncio
from types import SimpleNamespace
from unittest.mock import patch

import pytest

from hypersum.control.state.slowness import CONFIRM_S, Slowness
from hypersum.node import probes
from hypersum.node.probes import LEAST_S, Probes, Reading
from hypersum.store.blobs import Blobs
from tests.simulation.loop import simulate

USUAL = {"cpu": 0.002, "disk": LEAST_S, "link": LEAST_S}


def judged(nodes, times_of):
    slowness = Slowness()
    for node in range(nodes):
        slowness.on_report(f"n{node}", USUAL | times_of(node))
    for at_s in 0, CONFIRM_S:
        assert not slowness.slow
        list(slowness.on_beat_end(set(), at_s))
    return slowness


def test_a_slow_cpu_is_named_and_not_the_probes_that_it_delays():
    times = {0: {"cpu": 0.02, "disk": 9, "link": 9}, 1: {"link": 0.2}, 2: {"disk": 0.09}}
    assert judged(30, lambda node: times.get(node, {})).slow == {"n0": "cpu", "n1": "link"}


def test_a_cluster_that_is_busy_everywhere_has_no_slow_node():
    assert not judged(30, lambda node: {"cpu": 0.05 + node / 200, "disk": 1 + node / 10}).slow


def test_only_the_worst_tenth_are_slow():
    assert judged(30, lambda node: {"disk": 1 + node} if node < 10 else {}).slow.keys() == {"n7", "n8", "n9"}


def test_a_node_that_is_down_is_not_slow():
    slowness = judged(5, lambda node: {} if node else {"disk": 1})
    assert slowness.slow and not list(slowness.on_beat_end({"n0"}, 9)) and not slowness.slow


def test_nothing_is_compared_again_while_no_time_changes():
    slowness = judged(5, lambda _: {})
    with patch("hypersum.control.state.slowness.median", return_value=1) as median:
        slowness.on_report("n0", dict(USUAL))
        list(slowness.on_beat_end(set(), 9))
    assert not median.called


def test_a_reading_ignores_noise_and_short_spells_and_follows_what_lasts():
    reading = Reading()

    def after(*times_s):
        return [*map(reading.note, times_s)][-1], reading.seconds

    assert after(3, 1, 2)[1] == 1
    assert after(1.2, 0.8, 2, 0.5, 2, 1, 50, 50) == (True, 1)
    assert after(1, 12, 10, 11) == (False, 10)
    assert after(1, 1.1, 1) == (False, 1.1)


@pytest.fixture
def machine(monkeypatch):
    """Its meters move only as a test's probe moves them."""
    meters = SimpleNamespace(wall_s=0, own_s=0, thread_s=0, moved=0)

    def advance(**steps):
        vars(meters).update({name: vars(meters)[name] + step for name, step in steps.items()})

    monkeypatch.setattr(probes, "monotonic", lambda: meters.wall_s)
    monkeypatch.setattr(probes, "time", SimpleNamespace(thread_time=lambda: meters.thread_s, sleep=float))
    monkeypatch.setattr(probes, "_link_bytes", lambda: meters.moved)
    monkeypatch.setattr(Probes, "_disk_bytes", lambda _: meters.moved)
    monkeypatch.setattr(Probes, "_own_cpu_s", lambda _: meters.own_s)
    return advance


@pytest.mark.parametrize(("own_s", "expected_s"), [(0.02, 0.002), (0.002, 0.02)])
def test_a_core_is_slow_only_if_its_time_goes_to_strangers(machine, own_s, expected_s):
    with patch("zlib.compress", lambda *_: machine(wall_s=0.02, own_s=own_s, thread_s=0.002)):
        assert Probes(SimpleNamespace(blobs=None, follower=None))._cpu() == pytest.approx(expected_s)


@pytest.mark.parametrize(("moved", "expected_s"), [(60e6, LEAST_S), (2 * probes.DISK_BYTES, 0.6)])
def test_a_disk_is_slow_only_if_it_has_moved_little_meanwhile(machine, moved, expected_s):
    blobs = SimpleNamespace(exercise=lambda _: machine(wall_s=0.6, moved=moved))
    assert Probes(SimpleNamespace(blobs=blobs, follower=None))._disk() == expected_s


@pytest.mark.parametrize(("moved", "first_s"), [(5e6, LEAST_S), (2 * probes.LINK_BYTES, 0.25)])
def test_neither_a_full_link_nor_a_slow_partner_makes_a_link_slow(machine, moved, first_s):
    async def call(endpoint, _):
        machine(wall_s=0.25 * (endpoint == "slow"), moved=moved)

    own = Probes(SimpleNamespace(blobs=None, follower=SimpleNamespace(peers=SimpleNamespace(call=call))))
    own._partners = lambda: [SimpleNamespace(endpoint=name) for name in ("slow", "sound")]
    assert [asyncio.run(own._link()) for _ in range(4)] == [first_s, LEAST_S, LEAST_S, LEAST_S]


def test_a_link_too_full_for_any_probe_to_end_reads_as_slow(monkeypatch):
    async def scenario():
        peers = SimpleNamespace(call=lambda *_: asyncio.sleep(10**6))
        own = Probes(SimpleNamespace(blobs=None, follower=SimpleNamespace(peers=peers)))
        own._partners = lambda: [SimpleNamespace(endpoint="any")]
        own._readings["link"].seconds = LEAST_S
        probing = asyncio.ensure_future(own._repeat(own._link, own._readings["link"]))
        await asyncio.sleep(3)  # Of simulated time.
        probing.cancel()
        return own.times_s["link"]

    monkeypatch.setattr(probes, "_link_bytes", lambda: 0)
    monkeypatch.setattr(Probes, "_own_cpu_s", lambda _: 0)
    assert simulate(scenario(), 0) == pytest.approx(probes.LINK_PATIENCE_S)


def test_the_real_probes_give_times_and_leave_nothing(tmp_path):
    (blobs := Blobs(tmp_path)).prepare()
    own = Probes(SimpleNamespace(blobs=blobs, follower=SimpleNamespace(me=SimpleNamespace(cores=1))))
    before_s = own._own_cpu_s()
    assert own._cpu() > 0 and own._disk() >= LEAST_S and probes._link_bytes() >= 0
    assert own._own_cpu_s() - before_s >= probes.COMPUTE_S
    assert not list(tmp_path.glob("*/*")) and not blobs.claims.held_bytes


def test_where_busy_nodes_share_cores_only_one_that_stands_out_of_the_crowd_is_slow():
    sharers = [100] + [10] * 5 + [8] * 10 + [4] * 24 + [2] * 30 + [1] * 30
    slowness = judged(100, lambda node: {"cpu": 0.002 * sharers[node]})
    assert len(slowness.slow) == 6
    list(slowness.on_beat_end(set(), 9, is_busy=True))
    assert slowness.slow == {"n0": "cpu"}
