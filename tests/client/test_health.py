from types import SimpleNamespace
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from hypersum.client import health
from hypersum.client.health import judge
from hypersum.errors import Unavailable
from hypersum.protocol import api

NOW_S = 1.8e9
NODES = "abcd"
REPORT = api.NodeReport("disk", "boot", 10, 90, False, (), 0, NOW_S + 60 * 86400, 0, 0)
DAY = api.DayStatus("2027-01-04", 3, 9, 3, 9, 3, 1, False, False, (), (), "")
USAGE = api.DayUsage("2027-01-04", 5, 5, 0, (), True)
TAPS = [api.Tap("east", True, NOW_S - 3600), api.Tap("retired", False, 0)]


def status(down="", day=DAY, usage=USAGE, halted="", state="in", drained=False, **reports):
    *others, last = (api.Member(node, f"{node}:1", "z", 1, control=node == "a") for node in NODES)
    members = (*others, replace(last, state=state, drained=drained))
    reports = {node: replace(REPORT, **reports.get(node, {})) for node in NODES}
    return api.ClusterStatus(
        "a", 1, api.Roster(members, frozenset(down)), reports, 3, (day,), (usage,), halted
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
    # The reports say nothing of etcd, as when they have passed through a node of 0.1.0.
    statuses = [status(), status(), status(down="a"), *[status(a={"boot": "new"})] * 3]
    answers = [Unavailable("no answer"), *(b"# HELP\nhypersum_etcd_waiting %d.0\n" % n for n in (1, 0))]
    cluster = SimpleNamespace(call=lambda *_, **__: statuses.pop(0), metrics=Mock(side_effect=answers))
    health.wait_for_nodes(cluster, ["a"], timeout_s=600)
    assert statuses == []
