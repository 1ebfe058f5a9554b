"""The cold-start rule, over every combination of a few disks."""

import itertools

from msgspec.structs import replace

from hypersum.etcd.gate import PATIENCE_S, Advert, Start, Wait, cold_start, should_stop
from hypersum.etcd.log import EMPTY

TAILS = [EMPTY, (1, 3), (2, 5), (2, 9), (3, 7)]


def waiting(tails, failed=()):
    return [Advert("waiting", f"nonce {i}", tail, i in failed) for i, tail in enumerate(tails)]


def starters(adverts):
    return {i: start for i in range(3) if isinstance(start := cold_start(i, adverts), Start)}


def test_exactly_two_start_and_one_has_the_best_log():
    for tails in itertools.product(TAILS, repeat=3):
        adverts, ever_led = waiting(tails), max(tails) > (1, 3)
        started = starters(adverts)
        if ever_led and tails.count(EMPTY) == 2:
            assert not started
            continue
        first, second = started
        assert max(tails[first], tails[second]) == max(tails)
        founding = started[second].founding
        assert bool(founding) != ever_led
        assert started[first] == Start(founding, invites=adverts[second].nonce)
        # Once one has started, its partner follows and the third stays out.
        adverts[first] = Advert("running", invites=started[first].invites, founding=founding)
        assert cold_start(second, adverts) == Start(founding)
        assert isinstance(cold_start(3 - first - second, adverts), Wait)
        adverts[second] = replace(adverts[second], nonce="after a restart")
        assert isinstance(cold_start(second, adverts), Wait)


def of_foundings(cluster_ids, tails):
    return [replace(a, cluster_id=id_) for a, id_ in zip(waiting(tails), cluster_ids, strict=True)]


def test_a_longer_log_from_another_founding_counts_as_empty():
    for stranger in range(3):
        ids = [1 if i == stranger else 2 for i in range(3)]
        started = starters(of_foundings(ids, [(6, 687) if id_ == 1 else (3, 946) for id_ in ids]))
        assert set(started) == {0, 1, 2} - {stranger}
        assert not any(start.founding for start in started.values())


def test_rival_foundings_give_way_to_a_new_one():
    for third in (EMPTY, (1, 3), (2, 5)):
        first, second = starters(of_foundings([1, 2, 3], [(6, 687), (3, 946), third])).values()
        assert first.founding == second.founding != ""
    # A founding that never had a leader is no rival, so the one catalog isn't given up.
    assert not starters(of_foundings([1, 2, 3], [(6, 687), (1, 3), (1, 3)]))


def test_nobody_starts_without_all_three():
    for third in (None, Advert("busy"), Advert("running")):
        adverts = [*waiting([(2, 9), (2, 9)]), third]
        assert isinstance(cold_start(0, adverts), Wait)
        assert isinstance(cold_start(1, adverts), Wait)


def test_a_failed_member_is_passed_over_only_as_the_one_bad_disk():
    assert set(starters(waiting([(2, 9), (2, 9), (2, 5)], failed=[0]))) == {1, 2}
    assert set(starters(waiting([(2, 9), (2, 9), (2, 5)], failed=[0, 1]))) == {0, 1}
    assert set(starters(waiting([(2, 9), EMPTY, (2, 5)], failed=[0]))) == {0, 2}


def test_a_leaderless_member_stops_only_if_that_helps():
    mine, (a, b) = Advert("running"), waiting([(2, 9), (2, 9)])
    assert should_stop(mine, [a, b], 0)
    assert not should_stop(replace(mine, invites=a.nonce), [a, b], 0)
    assert not should_stop(mine, [a, mine], 0)
    assert should_stop(mine, [a, mine], PATIENCE_S + 1)
    assert not should_stop(mine, [a, None], 1000)
    assert not should_stop(mine, [mine, mine], 1000)
