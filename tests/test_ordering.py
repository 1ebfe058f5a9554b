"""Sorting the longest tests to the front loses none."""

from types import SimpleNamespace

import pytest

from tests.ordering import lines_of, longest_first


@pytest.mark.parametrize(("others", "workers"), [(0, 3), (5, 16), (1001, 4)])
def test_every_test_runs_once_and_the_others_keep_their_order(others, workers):
    rest = [SimpleNamespace(nodeid=str(number)) for number in range(others)]
    listed = [SimpleNamespace(nodeid="tests/" + line.split(" ", 1)[1]) for line in lines_of("longest.txt")]
    ordered = longest_first([*rest, *listed], workers)
    assert sorted(map(id, ordered)) == sorted(map(id, [*rest, *listed]))
    assert ordered[0] in listed and [item for item in ordered if item not in listed] == rest
