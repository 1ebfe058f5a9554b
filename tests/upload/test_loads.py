"""What the coordinator makes of a backlog."""

from types import SimpleNamespace

from hypersum.control.state.loads import LAPSE_STEPS, Loads, Saturation


def report(shards, *, busy=True):
    return SimpleNamespace(shards=shards, uploads=("upload",) * busy)


def test_a_node_owes_its_shards_until_it_reports_them_or_they_lapse():
    loads = Loads()
    assert loads.overdue("a", report(70), 0) == 0
    for step, work in (0, 2), (0, 1), (5, 2):
        loads.add("a", step, work, is_shard=True)
    assert [loads.planned(step) for step in (0, 1, 2)] == [{"a": 3}, {"a": 1.5}, {}]
    assert loads.overdue("a", report(70), 3) == 3
    assert loads.overdue("a", report(71), 6) == 3
    assert loads.overdue("a", report(0), 7) == 3  # It has restarted.
    assert loads.overdue("a", report(0), LAPSE_STEPS + 1) == 2
    assert loads.overdue("a", report(0, busy=False), LAPSE_STEPS + 1) == 0


def test_a_cluster_is_saturated_only_if_senders_queue_at_most_nodes():
    saturation, lasted = Saturation(), []
    for now_s, waiting in enumerate([[], [90, 0, 0, 9], *[[3, 1, 0, 9]] * 3, *[[0] * 4] * 3, [1] * 4]):
        saturation.note(waiting, now_s)
        lasted.append(sum(saturation.has_lasted(least_s, now_s) for least_s in (0, 2)))
    assert lasted == [0, 0, 1, 1, 2, 2, 2, 0, 1]
