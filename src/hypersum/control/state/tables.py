"""The catalog's members, placement groups, tokens and taps, and the rules for changing them.

Part of `State`, with no I/O. Each change to memory yields the same change for the catalog.
"""

from collections.abc import Iterable, Iterator, Mapping, Sequence, Set
from logging import INFO
from typing import TypeVar

from msgspec.structs import replace

from hypersum.control.state import events
from hypersum.control.state.events import Effect, Log, Recheck, Stage
from hypersum.errors import HypersumError, NotFound
from hypersum.node.label import incarnation_of
from hypersum.plan import records
from hypersum.plan.day import CLOCK_ALLOWANCE_S
from hypersum.protocol import api
from hypersum.protocol.placement import Layout, without_catalogs
from hypersum.protocol.tls_names import key_host
from hypersum.protocol.view import Grant, Tokens, View
from hypersum.protocol.witness import Lineage, Witness
from hypersum.store.catalog import KEYS_A_CHANGE

T = TypeVar("T")

MEMBERS, GROUPS, TOKENS, TAPS = "member/", "group/", "token/", "tap/"
TAPS_SET = "tap-set/"  # When each tap was last listed or retired, which only a restore reads.
REVOKED = "revoked/"  # Before the digest of each token that ever was, so that nothing can bring it back.
FORMER_KEYS = "former-key/"  # Then a host and a date: a machine's key that its node no longer has.
REPLACED = "state/replaced"  # Drained nodes that stripes have done without, or whose place another took.
TAP_HEARD_S = 30  # A tap's liveness is written to the catalog at most this often.
ROTATION_GAP_S = 60  # A new file's beginning is no append. One that follows this soon keeps its tap live.


def under(entries: Mapping[str, bytes], prefix: str, kind: type[T]) -> list[T]:
    return [records.decode(entries[key], kind) for key in sorted(entries) if key.startswith(prefix)]


def token_key(name: str) -> str:
    return f"{TOKENS}{name}/"  # With the slash, deleting the prefix deletes one token.


def spare_name(name: str, digest: bytes) -> str:
    """Return what a token is called if a restore has found a newer one of its name."""
    return f"{name[:240]}~{digest[:3].hex()}"


def revoked_key(digest: bytes) -> str:
    return REVOKED + digest.hex()


def _places(member: api.Member) -> tuple[str, ...]:
    return (member.address, incarnation_of(member.disk)) if member.disk else (member.address,)


class Tables:
    def __init__(self, entries: Mapping[str, bytes], start: Witness) -> None:
        self.members = {member.id: member for member in under(entries, MEMBERS, api.Member)}
        self.groups = {group.id: group for group in under(entries, GROUPS, api.Group)}
        self.grants = {grant.token.name: grant for grant in under(entries, TOKENS, Grant)}
        self._revoked = {key for key in entries if key.startswith(REVOKED)}
        self.taps = {tap.name: tap for tap in under(entries, TAPS, api.Tap)}
        self.listed_taps = self._listed_taps()
        self.writers = {tap.name: tap.writers for tap in self.taps.values() if tap.writers}
        (self._replaced,) = under(entries, REPLACED, frozenset[str]) or [frozenset[str]()]
        self._places = {p: m.id for m in self.members.values() if not m.drained for p in _places(m)}
        # Each heartbeat commits at least once and makes at most one view, so no earlier one is this high.
        self._term_id, self._number = start.term_id, start.commit + 1
        self._remembered_admins: tuple[Grant, ...] = ()
        self._view: View | None = None
        self._by_digest: dict[bytes, list[api.Token]] | None = None
        self._layout: Layout | None = None

    @property
    def layout(self) -> Layout:
        self._layout = self._layout or Layout(self.members.values(), self.groups.values())
        return self._layout

    @property
    def honoured(self) -> tuple[Grant, ...]:
        """The tokens that nodes take. The admins of a catalog that has gone backwards may be revoked ones."""
        if not self._remembered_admins:
            return tuple(self.grants.values())
        # All that an emptied catalog has is the token of cluster.toml, which can always restore it.
        is_emptied = sum(not grant.is_revocation for grant in self.grants.values()) == 1
        kept = (g for g in self.grants.values() if g.token.role != "admin" or is_emptied)
        return *kept, *self._remembered_admins

    def tokens_with(self, digest: bytes) -> Sequence[api.Token]:
        """Return the honoured tokens that have one secret."""
        if self._by_digest is None:
            self._by_digest = {}
            for grant in self.honoured:
                self._by_digest.setdefault(grant.digest, []).append(grant.token)
        return self._by_digest.get(digest, ())

    def _on_regrant(self) -> None:
        self._view = self._by_digest = None

    def honour_admins(self, admins: tuple[Grant, ...]) -> None:
        if admins != self._remembered_admins:
            self._remembered_admins = admins
            self._on_regrant()

    def view(self, lineage: Lineage) -> View:
        if self._view is None:
            tables = tuple(self.members.values()), tuple(self.groups.values()), self.honoured
            self._view = View(self._term_id, self._number, *tables, lineage).sealed()
            self._number += 1
        return self._view

    def forerunners(self, member: api.Member) -> list[api.Member]:
        others = {self._places.get(place, member.id) for place in _places(member)} - {member.id}
        found = (self.members[node] for node in sorted(others))
        return [old for old in found if not old.drained and set(_places(old)) & set(_places(member))]

    @property
    def taken_away(self) -> list[api.Member]:
        """The nodes that an operator has drained, and that the cluster may lack."""
        return [m for m in self.members.values() if m.state == "draining" and m.id not in self._replaced]

    def _put_replaced(self, nodes: frozenset[str]) -> Iterator[Effect]:
        if nodes != self._replaced:
            self._replaced = nodes
            yield Stage({REPLACED: sorted(nodes)})

    def put_member(self, member: api.Member) -> Iterator[Effect]:
        before = self.members.get(member.id)
        if not before or replace(member, changed=before.changed) != before:
            if (gone := self.taken_away) and self.layout.can_code(self.layout.ring):
                yield from self._put_replaced(self._replaced.union(one.id for one in gone))
            if member.state != "draining":
                yield from self._put_replaced(self._replaced - {member.id})
            if before and (issued_s := before.enrolled_s):
                host = key_host(before.address)
                if host != key_host(member.address) or issued_s > member.enrolled_s:
                    yield Stage({f"{FORMER_KEYS}{host}/{issued_s}": issued_s})
            self.members[member.id] = member = replace(member, changed=self._number)
            self._view = self._layout = None
            self._places |= dict.fromkeys(() if member.drained else _places(member), member.id)
            yield Log(INFO, f"node {member.id} is {'drained' if member.drained else member.state}")
            yield from (Recheck([member.id]), Stage({MEMBERS + member.id: member}))

    def put_group(self, group: api.Group) -> Iterator[Effect]:
        before = self.groups.get(group.id)
        self.groups[group.id] = group = replace(group, changed=self._number)
        self._view = self._layout = None
        if not before or before.nodes != group.nodes or not set(group.leaving) <= set(before.leaving):
            yield Recheck(groups=[group.id])
        yield Stage({GROUPS + group.id: group})

    def replace_member(self, old: str, new: str) -> Iterator[Effect]:
        """The new node takes the old one's slots. If it has the old disk, then nothing has to move."""
        yield Log(INFO, f"node {new} replaces node {old}")
        for group in [self.groups[name] for name in self.layout.groups_of(old)]:
            if new not in group.nodes:
                nodes = tuple(new if node == old else node for node in group.nodes)
                yield from self.put_group(replace(group, nodes=nodes))
        yield from self.put_member(replace(self.members[old], state="draining", drained=True))
        yield from self._put_replaced(self._replaced | {old})

    def on_drain(self, node: str) -> Iterator[Effect]:
        holders = without_catalogs(list(self.members.values()))
        staying = sum(member.state == "in" and member.id != node for member in holders)
        if staying < (copies := self.layout.copies):
            raise HypersumError(f"without node {node} too few are left for {copies} copies: add one")
        yield from self.put_member(replace(self.members[node], state="draining"))

    def on_slots(self, plan: events.SlotsPlanned) -> Iterator[Effect]:
        """Groups whose slots changed during the planning wait for the next."""
        moved = 0
        for name, new in plan.groups.items():
            if new.nodes != (now := self.groups[name]).nodes == plan.assumed[name].nodes:
                leaving = (node for node in dict.fromkeys(new.leaving + now.leaving) if node not in new.nodes)
                yield from self.put_group(replace(new, leaving=tuple(leaving)))
                moved += 1
        if moved:
            yield Log(INFO, f"moving slots of {moved} placement groups, {plan.purpose}")

    def on_strays(self, strays: events.StraysFound) -> Iterator[Effect]:
        """Readers then find those copies too, and the group's own audit moves or deletes them."""
        for name, nodes in strays.nodes.items():
            group = self.groups.get(name) or api.Group(name, ())  # A lost catalog may have forgotten it.
            if found := sorted(set(nodes) - {*group.nodes, *group.leaving}):
                yield from self.put_group(replace(group, leaving=(*group.leaving, *found)))

    def on_audit(self, audit: events.GroupAudited) -> Iterator[Effect]:
        if self.groups[(group := audit.assumed).id] is group and audit.leaving != group.leaving:
            yield from self.put_group(replace(group, leaving=audit.leaving))

    def on_token(self, grant: Grant) -> Iterator[Effect]:
        if revoked_key(grant.digest) in self._revoked:
            raise HypersumError("a token with this secret has been revoked: create one with a new secret")
        if before := self.grants.get(name := grant.token.name):
            repeated = (
                replace(grant.token, created_s=before.token.created_s, expires_s=before.token.expires_s)
                == before.token
            )
            if not repeated or before.digest != grant.digest:
                raise HypersumError(f"there is already a token {name!r}: revoke it, or choose another name")
        elif any(other.digest == grant.digest for other in self.grants.values()):
            raise HypersumError("another token has this secret: create one with a new secret")
        self.grants[name] = replace(grant, term_id=self._term_id)
        self._on_regrant()
        yield Stage({token_key(name): self.grants[name]})

    def take_revocations(self, of_halt: Tokens) -> Iterator[Effect]:
        """Shut out the machines that a halted catalog did, though no restore has ended that halt."""
        for grant in sorted(of_halt.revocations, key=lambda one: one.digest):
            if (name := grant.token.name) not in self.grants:
                self.grants[name] = grant
                self._on_regrant()
                yield Stage({token_key(name): grant})

    def on_revoke(self, name: str) -> Iterator[Effect]:
        if name not in self.grants:
            raise NotFound(f"there is no token {name!r}: see `hypersum token list`")
        # Whoever revokes a name means every secret that was given out under it.
        spares = (g.digest for other, g in self.grants.items() if other == spare_name(name, g.digest))
        digests = [*spares, self.grants[name].digest]
        admins = {
            grant.digest
            for grant in self.grants.values()
            if grant.token.role == "admin" and not grant.token.expires_s
        }
        if admins and admins.issubset(digests):
            raise HypersumError(f"{name!r} is the last admin token that never expires: create another first")
        for digest in digests:
            self._revoked.add(key := revoked_key(digest))
            # Earlier releases let one secret have several names.
            for alias in [alias for alias, grant in self.grants.items() if grant.digest == digest]:
                # The term shows a restore whether two histories each revoked it, or did before they parted.
                yield from self.drop_token(alias, {key: (name, self._term_id)})

    def drop_token(self, name: str, puts: Mapping[str, object] | None = None) -> Iterator[Effect]:
        del self.grants[name]
        self._on_regrant()
        yield Stage(puts or {}, [token_key(name)])

    def on_tap_heard(self, heard: events.TapHeard, now_s: float) -> Iterator[Effect]:
        tap = self.taps.get(heard.name, api.Tap(heard.name, listed=False, last_heard_s=0))
        # A packet from a wrong clock's future would hide any lag until then.
        newest_s = max((at_s for at_s in heard.times_s if at_s < now_s + CLOCK_ALLOWANCE_S), default=0)
        if newest_s and newest_s >= tap.newest_packet_s:
            live = heard.live or (tap.live and newest_s - tap.newest_packet_s < ROTATION_GAP_S)
            self.taps[tap.name] = tap = replace(tap, newest_packet_s=min(newest_s, now_s), live=live)
        if abs(now_s - tap.last_heard_s) > TAP_HEARD_S:
            yield from self._put_taps(replace(tap, last_heard_s=now_s))

    def on_tap_set(self, call: api.SetTap, now_s: float) -> Iterator[Effect]:
        names = call.tap, *call.others
        if not call.listed and (unknown := [name for name in names if name not in self.taps]):
            raise NotFound(f"there is no tap {unknown[0]!r}: see `hypersum tap list`")
        taps = (self.taps.get(name) or api.Tap(name, False, 0) for name in names)
        if call.silence_s is not None:
            taps = (replace(tap, silence_s=call.silence_s, silence_set=True) for tap in taps)
        if call.writers:
            taps = (replace(tap, writers=call.writers) for tap in taps)
        if call.mirror is not None:
            taps = (replace(tap, mirror=call.mirror) for tap in taps)
        # Each word is dated after the last, whatever the clocks say: see `archive/taps.py`.
        yield from self.on_taps_given(
            replace(t, listed=call.listed, set_s=max(now_s, t.set_s + 0.001)) for t in taps
        )

    def on_taps_given(self, taps: Iterable[api.Tap]) -> Iterator[Effect]:
        yield from self._put_taps(*taps)
        self.listed_taps = self._listed_taps()

    def _listed_taps(self) -> Set[str]:
        return dict.fromkeys(sorted(tap.name for tap in self.taps.values() if tap.listed)).keys()

    def _put_taps(self, *taps: api.Tap) -> Iterator[Effect]:
        self.taps |= {tap.name: tap for tap in taps}
        self.writers |= {tap.name: tap.writers for tap in taps if tap.writers}
        for at in range(0, len(taps), KEYS_A_CHANGE):
            yield Stage({TAPS + tap.name: tap for tap in taps[at : at + KEYS_A_CHANGE]})
