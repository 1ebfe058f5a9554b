"""The coordinator's state as a machine: events and times go in, and effects come out."""

import pytest
from msgspec.structs import replace

from hypersum.control.state import events
from hypersum.control.state.events import Recheck, Stage
from hypersum.control.state.machine import HALTED, MIGRATING, State
from hypersum.control.upkeep.report import upkeep
from hypersum.errors import HypersumError
from hypersum.plan import records
from hypersum.protocol import api
from hypersum.protocol.config import Settings
from hypersum.protocol.messages import Echo, Join
from hypersum.protocol.view import Grant
from hypersum.protocol.witness import Witness

SETTINGS = Settings(give_up_node_s=60)


def member(number):
    return api.Member(f"n{number}", f"host{number}:7400", f"zone{number % 3}", 1, disk=f"disk{number}")


def echo(number, at_s, ahead=0):
    report = api.NodeReport(f"disk{number}", "boot", 0, 10**9, False, (), 0, 0, 0, 0, clock_s=at_s)
    return events.Echoed(f"n{number}", Echo(report, ahead))


class Driven:
    """A state, and the catalog that its effects write."""

    def __init__(self, nodes=6, catalog=()):
        self.catalog = dict(catalog)
        self.state = self.reloaded()
        for number in range(nodes):
            self.apply(events.Joined(Join(member(number), restarted=True)))
            self.apply(echo(number, 0))
        self.apply(events.BeatDue(b"seed"))

    def reloaded(self):
        return State(self.catalog, Witness("term", 1), SETTINGS, wall_s=0, steady_s=0)

    def apply(self, event, at_s=0):
        effects = self.state.apply(event, at_s)
        for stage in (effect for effect in effects if isinstance(effect, Stage)):
            kept = {k: v for k, v in self.catalog.items() if not k.startswith(tuple(stage.deletes))}
            self.catalog = kept | {key: records.encode(value) for key, value in stage.puts.items()}
        again = self.reloaded()
        for name in "members", "groups", "grants", "halted", "watermark":
            assert getattr(again, name) == getattr(self.state, name), f"the catalog lacks a change to {name}"
        return effects

    def silence(self, numbers, at_s):
        for number in [*numbers, *numbers]:
            self.apply(events.Missed(f"n{number}"), at_s)

    def beat(self, times_s, silent):
        """Have all but the `silent` answer a heartbeat at each time. Returns the effects of the last."""
        for at_s in times_s:
            for number in range(len(self.state.members)):
                self.apply(
                    events.Missed(f"n{number}") if number in silent else echo(number, at_s), at_s - 0.5
                )
            effects = self.apply(events.BeatEnded(3), at_s)
        return effects

    @property
    def out(self):
        return [node for node, one in self.state.members.items() if one.state == "out"]


def test_a_node_is_down_only_after_two_misses_and_some_seconds():
    driven = Driven()
    driven.apply(events.Missed("n0"), 30)
    driven.silence([1], 2)
    assert (driven.state.down, driven.state.quiet) == (set(), {"n0", "n1"})
    assert Recheck(["n1"]) in driven.apply(events.Missed("n1"), 3)
    assert driven.state.down == {"n1"}
    assert Recheck(["n1"]) in driven.apply(echo(1, 4), 4)
    assert (driven.state.down, driven.state.quiet) == (set(), {"n0"})


@pytest.mark.parametrize(
    ("silent", "at_s", "out"), [([1], 59, []), ([1], 61, ["n1"]), ([1, 2, 3, 4], 61, [])]
)
def test_a_node_is_given_up_in_time_unless_most_are_silent(silent, at_s, out):
    driven = Driven()
    driven.beat(range(1, at_s + 1), silent)
    assert driven.out == out


@pytest.mark.parametrize("term_s", [1, 2, 5, 25])
def test_a_nodes_silence_adds_up_across_terms(term_s):
    driven = Driven()
    for counted_s in range(term_s, 61 + term_s, term_s):
        assert not driven.out
        driven.state = driven.reloaded()
        assert driven.state.down == ({"n1"} if counted_s - term_s > 2.5 else set())
        assert upkeep(driven.state, {}).waiting_s == (60 - counted_s + term_s if driven.state.down else 60)
        driven.beat(range(1, term_s + 1), [1])
    assert driven.out == ["n1"]


def test_no_second_counts_in_which_most_nodes_were_not_heard():
    driven = Driven()
    driven.beat(range(1, 31), [1])
    driven.beat(range(31, 500), [1, 2, 3, 4])
    driven.beat(range(500, 510), [1, 2])
    assert (driven.state.patience_s("n1"), driven.state.patience_s("n2")) == (20, 50)
    driven.beat([5000], [1, 2])  # The coordinator stood still.
    assert not driven.out


def test_one_answer_starts_a_silence_afresh_in_later_terms_too():
    driven = Driven()
    driven.beat(range(1, 51), [1])
    driven.beat([51], [])
    driven.state = driven.reloaded()
    assert not driven.state.down
    driven.beat(range(1, 51), [1])
    assert not driven.out


def test_a_heartbeat_writes_one_number_while_nodes_are_waited_for_and_else_nothing():
    def written(effects):
        return [value for effect in effects if isinstance(effect, Stage) for value in effect.puts.values()]

    driven = Driven()
    assert not written(driven.beat([1, 2], []))
    assert written(driven.beat(range(3, 10), [1, 2])) == [7]
    assert not written(driven.beat(range(10, 100), [1, 2]))


def test_the_same_events_give_the_same_effects():
    assert Driven().catalog == Driven().catalog
    assert sum(key.startswith("group/") for key in Driven().catalog) == len(Driven().state.groups) > 0


def test_a_plan_is_dropped_for_a_group_that_changed_while_it_was_made():
    driven = Driven()
    assumed = dict(driven.state.groups)
    first, second = list(assumed.values())[:2]
    turned = {group.id: replace(group, nodes=group.nodes[::-1]) for group in (first, second)}
    other = replace(first, nodes=first.nodes[1:] + first.nodes[:1])
    driven.apply(events.SlotsPlanned({first.id: other}, assumed, "first"))
    driven.apply(events.SlotsPlanned(turned, assumed, "second"))
    assert driven.state.groups[first.id].nodes == other.nodes
    assert driven.state.groups[second.id].nodes == second.nodes[::-1]


def test_an_audit_does_not_forget_strays_that_were_found_while_it_ran():
    driven = Driven()
    name = next(iter(driven.state.groups))
    driven.apply(events.StraysFound({name: ["old"]}))
    audited = driven.state.groups[name]
    driven.apply(events.StraysFound({name: ["older"]}))
    assert not driven.apply(events.GroupAudited(audited, ()))
    assert driven.state.groups[name].leaving == ("old", "older")


def test_a_node_that_answers_again_is_not_replaced():
    driven = Driven()
    driven.silence([1, 2], 5)
    driven.apply(echo(2, 6), 6)
    driven.apply(events.Joined(Join(member(7), restarted=True), ["n1", "n2"]), 6)
    assert [node for node, one in driven.state.members.items() if one.drained] == ["n1"]
    assert not driven.state.layout.groups_of("n1") and driven.state.layout.groups_of("n7")


def test_a_catalog_found_to_be_old_stays_halted_and_unchanged_when_its_migration_ends():
    driven = Driven(catalog={HALTED: records.encode(MIGRATING)})
    driven.apply(events.Remembered(()))
    driven.apply(events.BeatDue(b"seed"))
    driven.apply(echo(2, 0, ahead=99))
    driven.apply(events.BeatEnded(3))
    name = next(iter(driven.state.groups))
    for late in events.Resumed(MIGRATING), events.StraysFound({name: ["old"]}), events.OwnersListed(5, []):
        assert not driven.apply(late)
    assert "node n2 saw commit 99" in driven.state.halted


def test_a_refused_event_changes_nothing():
    driven = Driven(nodes=3)
    driven.apply(events.TokenMade(grant := Grant(api.Token("admin", "admin", None, 0), b"digest")))
    before = driven.state.view()
    for event in (
        api.RevokeToken("admin"),
        events.TokenMade(replace(grant, digest=b"x")),
        events.DrainAsked("n0"),
    ):
        with pytest.raises(HypersumError):
            driven.apply(event)
    assert driven.state.view() == before


def test_a_revoked_secret_never_becomes_a_token_again():
    driven = Driven(nodes=3)
    driven.apply(events.TokenMade(grant := Grant(api.Token("reader", "read", None, 0), b"digest")))
    driven.apply(api.RevokeToken("reader"))
    for state in driven.state, driven.reloaded():
        with pytest.raises(HypersumError, match="has been revoked"):
            state.apply(events.TokenMade(grant), 0)
    driven.apply(events.TokenMade(replace(grant, digest=b"another")))


def test_a_secret_has_one_name_and_one_role():
    driven = Driven(nodes=3)
    driven.apply(events.TokenMade(grant := Grant(token := api.Token("admin", "admin", None, 0), b"digest")))
    driven.apply(events.TokenMade(replace(grant, token=replace(token, created_s=1))))
    for other in replace(token, role="read"), replace(token, name="alias"):
        with pytest.raises(HypersumError):
            driven.apply(events.TokenMade(replace(grant, token=other)))


def test_a_revocation_ends_every_name_that_an_earlier_release_gave_the_secret():
    grants = {f"token/{name}/": Grant(api.Token(name, "read", None, 0), b"digest") for name in "ab"}
    driven = Driven(nodes=3, catalog={key: records.encode(grant) for key, grant in grants.items()})
    driven.apply(api.RevokeToken("a"))
    assert not driven.state.grants
