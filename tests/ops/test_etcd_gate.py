"""The cold-start rule, over every combination of a few disks."""

import itertools

import pytest
from msgspec.structs import replace

from hypersum.etcd.gate import (
    ABSENT_S,
    STUCK_S,
    Advert,
    Progress,
    Start,
    Wait,
    cold_start,
    is_outvoted,
    majority,
    remembered,
    reminded,
    taking_part,
)
from tests.support.ops.gate import at, running, starters, waiting

EMPTY = Progress()


@pytest.mark.parametrize("count", [3, 5])
def test_a_bare_majority_starts_and_has_the_best_disk(count):
    for revisions in itertools.product([0, 1, 5, 9], repeat=count):
        adverts = waiting(*(at(revision) if revision else EMPTY for revision in revisions))
        started = starters(adverts)
        if count - revisions.count(0) < majority(count):
            assert set(started) == (set() if any(revisions) else {0})
            continue
        assert list(started.values()) == [Start()] * majority(count)
        assert sorted(revisions[i] for i in started) == sorted(revisions)[-majority(count) :]
        for first in started:  # Whichever starts first, the same ones follow.
            assert set(starters(running(adverts, first))) == set(started) - {first}


@pytest.mark.parametrize("count", [3, 5])
def test_a_majority_goes_on_without_the_absent_after_a_wait(count):
    for present in itertools.combinations(range(count), majority(count)):
        adverts = waiting(*(at(9 + i) if i in present else None for i in range(count)))
        assert not starters(adverts, ABSENT_S - 1)
        assert set(starters(adverts, ABSENT_S)) == set(present)
        assert set(starters(running(adverts, present[0]), ABSENT_S)) == set(present[1:])
        adverts[present[0]] = Advert("busy")
        assert not starters(adverts, 1e9)


def test_an_empty_or_old_disk_makes_no_majority():
    remembers = at(9, seen=(9, 8, 9))
    for bad in EMPTY, at(7), at(99, "another"):
        assert not starters(waiting(remembers, bad, None), 1e9)
        assert set(starters(waiting(remembers, bad, at(12)), 1e9)) == {0, 2}
    assert set(starters(waiting(remembers, at(8), None), ABSENT_S)) == {0, 1}
    # With everybody there, nothing better can come, and the best log still wins.
    assert set(starters(waiting(remembers, at(7), at(3)))) == {0, 1}


def test_a_founding_needs_everybody_and_admits_only_those_who_waited():
    assert not starters(waiting(EMPTY, EMPTY, None), 1e9)
    adverts = waiting(EMPTY, EMPTY, EMPTY)
    (start,) = starters(adverts).values()
    adverts[0] = Advert("running", progress=Progress(start.founding), invites=start.invites)
    assert starters(adverts) == {1: Start("nonce 0"), 2: Start("nonce 0")}
    adverts[1] = replace(adverts[1], nonce="after a restart")
    assert set(starters(adverts)) == {2}


def test_no_folder_that_has_served_is_given_up_for_a_new_founding():
    """One of them may be sound, and the other a bare mount point (O1005)."""
    for third in (EMPTY, at(0, "c"), at(5, "c")):
        assert not starters(waiting(at(687, "a"), at(946, "b"), third))
    # A founding that never served is no rival, so the one catalog isn't given up.
    decision = cold_start(0, waiting(at(687, "a"), at(0, "b"), at(0, "c")), 1e9)
    assert isinstance(decision, Wait) and "cluster restore" in decision.reason


def test_a_failed_member_is_passed_over_only_if_others_will_do():
    assert set(starters(waiting(at(9), at(9), at(5), failed=[0]))) == {1, 2}
    assert set(starters(waiting(at(9), at(8), at(5), failed=[0, 1]))) == {0, 2}
    assert set(starters(waiting(at(9), EMPTY, at(5), failed=[0]))) == {0, 2}


def test_the_rest_start_if_the_first_cannot_elect_a_leader():
    adverts = running(running(waiting(at(9), at(9), at(5)), 0), 1)
    assert not starters(adverts, STUCK_S)
    assert set(starters(adverts, STUCK_S + 1)) == {2}


@pytest.mark.parametrize("count", [3, 5])
def test_the_running_member_that_is_least_far_on_is_asked_for_its_place(count):
    for revisions in itertools.product([5, 7, 9], repeat=count):
        adverts, runners = waiting(*map(at, revisions)), range(majority(count))
        for runner in runners:
            adverts = running(adverts, runner)
        (last,) = {cold_start(i, adverts, 0).in_its_way for i in range(majority(count), count)}
        assert revisions[last] == min(revisions[i] for i in runners)
        adverts[last] = replace(adverts[last], state="waiting", failed=True)
        (relief,) = starters(adverts)
        assert relief not in runners and cold_start(last, running(adverts, relief), 0).in_its_way is None


def test_no_member_is_asked_for_its_place_by_a_bad_disk_or_while_any_is_absent():
    remembers = at(9, seen=(9, 9, 8))
    for adverts in waiting(remembers, at(9), at(7)), waiting(remembers, at(9), EMPTY):
        assert cold_start(2, running(running(adverts, 0), 1), 1e9).in_its_way is None
    adverts = running(running(running(waiting(at(9), at(9), at(9), at(9), None), 0), 1), 2)
    assert cold_start(3, adverts, ABSENT_S).in_its_way is None


def branched(revision, *branches):
    return replace(at(revision), partial_starts=len(branches), branches=branches)


def test_rival_histories_never_start_together():
    ours, theirs = branched(9, "a"), branched(7, "b")
    assert set(starters(waiting(ours, theirs, branched(5, "a")))) == {0, 2}
    for third in None, EMPTY, at(3), branched(3, "b", "c"):
        assert not starters(waiting(ours, theirs, third), 1e9)
    assert set(starters(waiting(ours, at(99), ours))) == {0, 2}


def test_a_member_with_commits_that_a_partial_start_went_on_without_is_a_rival():
    went_on, lost = branched(25, "a@20"), at(40, seen=(10, 40, 40, 40, 10))
    disks = went_on, lost, lost, went_on, went_on  # The fourth was on an old image then.
    assert set(starters(waiting(*disks), 1e9)) == {0, 3, 4}
    for present in itertools.chain(*(itertools.combinations(range(5), count) for count in (3, 4))):
        adverts = waiting(*(disk if i in present else None for i, disk in enumerate(disks)))
        assert set(starters(adverts, 1e9)) == ({0, 3, 4} if {0, 3, 4} <= set(present) else set())
    # One that took part makes a majority, though it hadn't noted the name.
    assert set(starters(waiting(went_on, replace(at(22), partial_starts=1), None), ABSENT_S)) == {0, 1}


@pytest.mark.parametrize("revision", [3, 19, 20, 49, 50])
def test_a_member_that_missed_a_partial_start_makes_no_majority_whatever_its_revision(revision):
    unnamed = replace(at(19), partial_starts=1, partners=(0, 2))
    for went_on, missed in (
        (unnamed, at(revision)),
        (branched(25, "a@20"), at(revision)),
        (branched(60, "a@20", "b@50"), branched(revision, "a@20")),
    ):
        for adverts in (both := waiting(went_on, missed, None)), running(both, 0):
            assert not starters(adverts, 1e9)
            assert "same restarts" in cold_start(1, adverts, 1e9).reason
        assert set(starters(waiting(went_on, missed, went_on))) == {0, 2}


def test_a_crash_between_two_members_starts_does_not_part_them():
    start = starters(waiting(at(9), at(8), None), ABSENT_S)[0]
    first = replace(at(9), partial_starts=start.partial_starts, partners=start.partners)
    assert set(starters(running(waiting(first, at(8), None), 0), ABSENT_S)) == {1}
    assert set(starters(waiting(first, at(8), None), ABSENT_S)) == {0, 1}
    # Once it has served, its partner must have noted the start, so that folder is an image.
    assert not starters(waiting(replace(first, branches=("a@10",)), at(8), None), 1e9)


def test_the_first_to_start_takes_the_names_that_its_partners_have_recorded():
    unnamed, named = replace(at(9), partial_starts=1), branched(8, "a@5")
    start = starters(waiting(unnamed, named, None), ABSENT_S)[0]
    first = replace(unnamed, partial_starts=2, partners=start.partners, branches=start.branches)
    assert set(starters(running(waiting(first, named, None), 0), ABSENT_S)) == {1}


def test_only_a_partner_counts_a_partial_start_that_another_member_has_begun():
    first = replace(at(9), partial_starts=1, partners=(0, 1))
    assert taking_part(1, at(8), [first]) == replace(at(8), partial_starts=1, partners=(0, 1))
    assert taking_part(2, at(12), [first]) == at(12)
    assert starters(waiting(first, at(8), at(3)))[1].partial_starts == 1


def test_what_a_rival_remembers_makes_no_disk_of_the_other_history_old():
    went_on, rival = branched(25, "a@20"), replace(branched(90, "b@12"), seen=(10, 90, 90, 90, 10))
    assert set(starters(waiting(went_on, rival, None, went_on, went_on), 1e9)) == {0, 3, 4}
    for knows in went_on, branched(90, "a@20", "c@50"):
        assert not starters(waiting(went_on, rival, None, went_on, replace(knows, seen=rival.seen)), 1e9)
    assert not starters(waiting(at(11), rival, None, at(11), at(11)), 1e9)


def test_nor_does_what_an_onlooker_remembers_of_a_rival():
    def seen_after(watched):
        memory = remembered(Progress(), [Advert("running", progress=watched)] * 3)
        return reminded(branched(25, "a@20"), memory).seen

    assert 90 in seen_after(branched(90, "a@20")) and 90 not in seen_after(branched(90, "b@12"))


def test_a_running_member_gives_way_only_to_a_majority_of_a_rival_history():
    def gives_way(own, *others):
        adverts = [one and Advert("running", progress=one) for one in (own, *others)]
        return is_outvoted(own, adverts, len(adverts))

    went_on = branched(25, "a@20")
    for rival in at(19), at(20), branched(25, "b@20"), branched(25, "a@21"), branched(60, "b@20", "c@50"):
        assert gives_way(rival, went_on, went_on)
        assert not gives_way(rival, went_on, None)
        assert not gives_way(rival, went_on, went_on, None, None)
        assert gives_way(other := replace(rival, founding="another"), went_on, went_on)
        assert not gives_way(other, went_on, None) and not gives_way(other, at(0), at(0))
    for same in replace(at(25), partial_starts=1), went_on, branched(60, "a@20", "b@50"):
        assert not gives_way(same, went_on, went_on)


def test_a_machine_that_was_replaced_counts_for_nothing():
    def adverts(first, url, third):
        *others, last = waiting(first, replace(at(50), peer_urls=("old",), listed_at=20), third)
        return [*others, replace(last, peer_url=url)]

    knows = replace(at(50), peer_urls=("new",), listed_at=40)
    assert set(starters(adverts(knows, "old", at(30)), ABSENT_S)) == {0, 1}
    assert not starters(adverts(knows, "old", at(30)))
    assert not starters([a if i != 1 else None for i, a in enumerate(adverts(knows, "old", at(30)))], 1e9)
    # A list from before the replacement says nothing against the new machine, nor against an empty folder.
    assert set(starters(adverts(None, "new", at(30)), ABSENT_S)) == {1, 2}
    assert set(starters(adverts(at(50), "new", EMPTY))) == {0, 1}


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="J4: with no workers, only the absent member could tell"
)
def test_a_lagging_member_and_an_old_disk_do_not_start_without_the_best():
    """The first lagged, the second's image was taken after that, and the third has revision 9."""
    assert not starters(waiting(at(3, seen=(3, 3, 3)), at(5, seen=(3, 5, 5)), None), ABSENT_S)
