from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from hypersum.client import health
from hypersum.client.health import judge
from hypersum.protocol import api
from hypersum.protocol.copies import DayUsage, Upkeep

NOW_S = 1.8e9
NODES = "abcd"
REPORT = api.NodeReport("disk", "boot", 10, 90, False, (), 0, NOW_S + 60 * 86400, 0, 0)
DAY = api.DayStatus("2027-01-04", 3, 9, 3, 9, 3, 1, False, False, (), (), "")
USAGE = DayUsage("2027-01-04", 5, 5, 0, (), True)
TAPS = [api.Tap("east", True, NOW_S - 3600), api.Tap("retired", False, 0)]


def status(down="", day=DAY, usage=USAGE, halted="", state="in", drained=False, upkeep=None, **reports):
    *others, last = (
        api.Member(node, f"{node}:1", "z", 1, control=node == "a", enrolled_s=1) for node in NODES
    )
    members = (*others, replace(last, state=state, drained=drained))
    reports = {node: replace(REPORT, **reports.get(node, {})) for node in NODES}
    return api.ClusterStatus(
        "a",
        1,
        api.Roster(members, frozenset(down)),
        reports,
        3,
        (day,),
        (usage,),
        halted,
        upkeep or Upkeep(),
    )


@pytest.mark.parametrize(
    ("cluster", "expected"),
    [
        (status(), []),
        (status(down="d", state="draining", drained=True), []),
        (status(state="draining"), []),
        (status(down="d", state="draining"), [(1, "lost-node")]),
        (status(down="d"), [(1, "lost-node")]),
        (status(down="d", state="out"), [(1, "lost-node")]),
        (status(down="bcd"), [(2, "lost-node")]),
        (status(day=replace(DAY, late=True)), [(2, "late-publication")]),
        (status(halted="the catalog went backwards"), [(2, "halted")]),
        (
            status(usage=replace(USAGE, missing_copies=2, lost=("x",))),
            [(2, "lost-data"), (1, "missing-copies")],
        ),
        (status(a={"used_bytes": 900}), [(1, "filling-disk")]),
        (status(a={"full": True}), [(1, "full-disk")]),
        (status(a={"full": True}, b={"full": True}), [(2, "full-disk")]),
        (status(a={"etcd_waiting": True, "etcd_members": 1}), [(1, "catalog")]),
        (status(a={"failing": True}), [(1, "failing-disk")]),
        (status(day=replace(DAY, late=True, alarm=True)), [(2, "inexact")]),
        (status(day=replace(DAY, doubtful=True)), [(1, "doubtful")]),
        (status(upkeep=Upkeep(wrong_clocks={"a": 9e5})), [(1, "wrong-clock")]),
        (status(upkeep=Upkeep(other_settings=("a",))), [(1, "settings")]),
        (status(upkeep=Upkeep(moving_bytes=5)), [(0, "moving")]),
        (status(a={"damaged": 1}), [(1, "damage")]),
        (status(a={"certificate_expires_s": NOW_S + 10 * 86400}), [(1, "certificate")]),
        (status(a={"certificate_expires_s": NOW_S + 3600}), [(2, "certificate")]),
    ],
)
def test_each_trouble_has_its_level(cluster, expected):
    assert [(reason.level, reason.kind) for reason in judge(cluster, TAPS, NOW_S)] == expected


@pytest.mark.parametrize(
    ("members", "down", "expected"),
    [
        (3, "", None),
        (3, "a", "2 of 3 control nodes serve the catalog: stop no other control node; start or replace a"),
        (5, "", "4 of 5 control nodes serve the catalog: it can spare one more; start or replace the others"),
        (5, "a", "3 of 5 control nodes serve the catalog: stop no other control node; start or replace a"),
    ],
)
def test_health_says_how_many_control_nodes_can_be_spared(members, down, expected):
    cluster = status(down, **{node: {"etcd_members": members} for node in NODES[:members]})
    said = [reason.message for reason in judge(cluster, TAPS, NOW_S) if reason.kind == "catalog"]
    assert [message.removesuffix(" in cluster.toml") for message in said] == ([expected] if expected else [])


def test_only_a_listed_tap_can_be_silent():
    (reason,) = judge(status(), TAPS, NOW_S + 2 * 3600)
    assert reason.kind == "silent-tap" and "east" in reason.message and "retired" not in reason.message


def test_a_new_tap_is_not_said_to_have_been_silent_for_hours():
    (reason,) = judge(status(), [*TAPS, api.Tap("new", True, 0)], NOW_S)
    assert reason.kind == "silent-tap" and reason.message.startswith("no upload yet from new:")


def test_a_wait_trusts_neither_an_old_report_nor_a_control_node_without_etcd(monkeypatch):
    monkeypatch.setattr(health, "POLL_S", 0)
    restarted = [status(a={"boot": "new", "etcd_waiting": waiting}) for waiting in (True, True, False)]
    statuses = [status(), status(), status(down="a"), *restarted]
    health.wait_for_nodes(SimpleNamespace(call=lambda *_, **__: statuses.pop(0)), ["a"], timeout_s=600)
    assert statuses == []


@pytest.mark.parametrize(
    ("upkeep", "fate"),
    [
        (
            Upkeep(waiting_copies=2, waiting_s=240),
            "2 are on silent nodes, and they are made again in 4 minutes",
        ),
        (
            Upkeep(waiting_copies=2, waiting_s=None),
            "2 are on silent nodes, and none is made again while half",
        ),
        (
            Upkeep(2, moving_bytes=3 * 10**9, moving_s=60),
            "2 are being made again (3,000.0 MB left to move, for about 60 s)",
        ),
        (Upkeep(stuck_copies=2), "2 can't be made"),
    ],
)
def test_missing_copies_are_said_to_be_made_again_only_when_they_are(upkeep, fate):
    (reason,) = judge(status(usage=replace(USAGE, missing_copies=2), upkeep=upkeep), TAPS, NOW_S)
    assert reason.message.startswith(f"copies of 2027-01-04 are missing: {fate}")


def test_a_thousand_days_in_trouble_take_a_few_lines():
    usage = [replace(USAGE, day=f"day{n}", missing_copies=1, lost=("x",)) for n in range(1000)]
    days = [replace(DAY, day=f"day{n}", late=True) for n in range(1000)]
    reasons = judge(replace(status(), usage=usage, days=days), TAPS, NOW_S)
    assert [r.kind for r in reasons] == [*["late-publication"] * 6, *["lost-data"] * 6, "missing-copies"]
    assert "and 995 more" in reasons[-1].message


def on_machines(machines, control, survived, down=""):
    """Return the status of a cluster with a node on the machine that each letter names."""
    members = tuple(api.Member(str(n), f"{m}:{n}", "z", 1, n < control) for n, m in enumerate(machines))
    roster, upkeep = api.Roster(members, frozenset(down)), Upkeep(machines_survived=survived)
    return replace(status(upkeep=upkeep), roster=roster, reports={member.id: REPORT for member in members})


@pytest.mark.parametrize(
    ("cluster", "expected"),
    [
        (on_machines("aaaaaa", 3, 0), []),
        (on_machines("ababab", 3, 1), []),
        (on_machines("abcabc", 3, 2), []),
        (on_machines("abcabc", 3, 1), [(1, "shared-machine", "survives the loss of 1 of 3 machines")]),
        (on_machines("aabcde", 3, 2), [(1, "shared-machine", "share a, so the catalog keeps serving")]),
        (on_machines("aabcde", 5, 2), [(1, "shared-machine", "loss of only 1 machine")]),
        (on_machines("abcddd", 3, 1, down="345"), [(1, "lost-node", "3, 4, 5")]),
        (on_machines("aaaaaa", 3, 0, down="345"), [(2, "lost-node", "3, 4, 5")]),
    ],
)
def test_sharing_a_machine_is_a_warning_only_where_the_machines_allow_better(cluster, expected):
    reasons = judge(cluster, [], NOW_S)
    assert [(reason.level, reason.kind) for reason in reasons] == [one[:2] for one in expected]
    assert all(one[2] in reason.message for reason, one in zip(reasons, expected, strict=True))
