"""The order in which nodes are asked to lead a band."""

from types import SimpleNamespace

from hypersum.control.rounds.leads import leads
from hypersum.plan.bands import Worker
from hypersum.protocol import api


def asked(machines, team, failing=(), down=(), slow=()):
    """There is a node for each letter of `machines`, and the first `team` of them are the team."""
    ring = [api.Member(str(n), f"{machine}:{n}", "zone", 1) for n, machine in enumerate(machines)]
    state = SimpleNamespace(
        members={member.id: member for member in ring},
        down={str(n) for n in down},
        layout=SimpleNamespace(ring=ring),
        is_asked_last=lambda node: int(node) in (*down, *slow),
    )
    workers = [Worker(member.id, 1) for member in ring[:team]]
    return [int(member.id) for member in leads(workers, state, {ring[n].address for n in failing})]


def test_each_try_goes_to_another_machine():
    assert asked("aaaabbccdd", 10) == [0, 4, 6, 8]


def test_a_machine_to_which_a_call_has_failed_is_passed_over():
    assert asked("aaaabbccddee", 12, failing=[1]) == [4, 6, 8, 10]


def test_a_team_on_one_machine_is_led_from_outside_once_that_has_failed():
    assert asked("aaaabc", 4, slow=[4]) == [0, 5, 1, 2]
    assert asked("aaaab", 4, failing=[0])[0] == 4


def test_on_one_machine_failing_and_slow_nodes_come_last_and_down_ones_never():
    assert asked("aaaaa", 5, failing=[0], slow=[1], down=[2]) == [3, 4, 0, 1]
