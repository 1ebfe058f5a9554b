"""A finding, and how an event becomes one: its kind, why it stands out, and the command that shows it."""

import shlex
from collections.abc import Sequence
from dataclasses import dataclass
from hashlib import sha256
from math import log10
from typing import Literal

from msgspec import Struct
from msgspec.structs import replace

from hypersum.analysis.hunt.events import Event
from hypersum.analysis.hunt.history import History
from hypersum.analysis.notation import MAPPED, ONLY_IPV6, address_text, parse_range
from hypersum.analysis.times import hours_text
from hypersum.periods import HOURS, WHOLE_DAY

Kind = Literal["scan", "flood", "transfer", "beacon", "change", "quiet-tap", "contact", "largest"]
Direction = Literal["inbound", "outbound", "internal", "external"]

PROBE_PACKETS = 2.5  # A subnet that sends more on each link is at work, and not scanning.


class Finding(Struct, frozen=True, kw_only=True):
    id: str  # The same whenever it is hunted again, though it grows or goes on past midnight.
    kind: Kind
    address: str  # Or a prefix, or a tap's name.
    hours: list[int]
    value: int
    baseline: int  # In the same unit, which `why` names.
    why: str
    command: str
    day: str
    score: float  # Orders of magnitude by which it stands out.
    recurring: bool = False  # Earlier days had the like, from this address or from others.
    peer: str | None = None  # The other end of a beacon, a transfer or a contact.
    direction: Direction | None = None  # With the site's addresses, and never who called: see `as_told`.
    since: str | None = None  # The earlier day on which it began.
    # Only a hunt's first findings have the rest, and only if their days already do: see `volumes.py`.
    sent_bytes: int | None = None
    received_bytes: int | None = None
    services: list[str] = []


def kind_of(event: Event) -> Kind:
    if event.rule in ("beacon", "silence"):
        return "beacon" if event.rule == "beacon" else "change"
    if event.manner == "carpet":
        return "flood"
    if event.rule == "packets":
        if event.manner in ("one-link", "two-way"):
            return "transfer"
        # A flood has a rate. A trickle that only adds up over the day is a change.
        is_flood = event.by_destination and not event.is_prefix and event.peak != WHOLE_DAY
        return "flood" if is_flood else "change"
    if event.is_prefix:  # A subnet that is there all day has come into use.
        is_probing = event.packets * event.days < PROBE_PACKETS * event.value
        return "scan" if is_probing and 2 * len(event.hours) <= len(HOURS) else "change"
    return "flood" if event.by_destination else "scan"


def direction_of(is_from_inside: bool, is_to_inside: bool) -> Direction:
    """Return the way that some packets went. It doesn't say which end called, since they may be replies."""
    if is_from_inside:
        return "internal" if is_to_inside else "outbound"
    return "inbound" if is_to_inside else "external"


def between_sides(is_inside: bool, is_peer_inside: bool) -> Direction | None:
    """Return the direction of packets that went both ways, if their ends share a side."""
    return direction_of(is_inside, is_inside) if is_inside == is_peer_inside else None


def as_told(finding: Finding) -> Finding:
    """Drop a direction that readers would take for who called. Only `--known` goes by it.

    What stays is the way of a transfer's bulk, and the side that two ends are known to share.
    """
    holds = finding.kind == "transfer" or finding.direction == "internal"
    holds |= finding.direction == "external" and finding.peer is not None
    return finding if holds else replace(finding, direction=None)


def finding_id(*names: str) -> str:
    return sha256("\0".join(names).encode(errors="replace")).hexdigest()[:16]


def numbered(first_id: str, number: int) -> str:
    """Return the id of an address's so-manieth incident of a kind in a day."""
    return first_id if number == 1 else f"{first_id}-{number}"


def first_id_of(name: str) -> str:
    return name.partition("-")[0]


def command(*words: str) -> str:
    return shlex.join(["hypersum", *words])


def _exact(address: str) -> str:
    """Write it for an option. A mapped address would otherwise select its IPv4 form too."""
    return address + ONLY_IPV6 * parse_range(address)[0].startswith(MAPPED)


@dataclass(frozen=True)
class Writer:
    history: History
    options: Sequence[str]  # What each command needs in order to read the same cells.

    @property
    def has_home(self) -> bool:
        return self.history.frame.has_home

    def finding(self, event: Event, *, is_news: bool) -> Finding:
        kind, address, name = kind_of(event), event.text, self.history.name
        peer = None if event.peer is None else address_text(event.peer)
        ends = {"dst" if event.by_destination else "src": address}
        sides = [event.is_inside, event.has_inside_peers][:: -1 if event.by_destination and not peer else 1]
        identity = [address, *["inside"] * event.is_sweep]
        if peer:
            ends, identity = {"src": address, "dst": peer}, [address, peer]
        elif kind == "change":
            identity = ["to" if event.by_destination else "from", address]
        direction = (between_sides if event.manner == "two-way" else direction_of)(*sides)
        # A silence has few packets to show in its own hours.
        hours = () if event.rule in ("silence", "beacon") else event.hours
        is_exchange = kind == "beacon" or event.manner == "two-way"
        why = self._why(event, peer)
        if event.answers:
            why += f"; they came from {event.links:,} sources, and it sent {event.answers:,}"
        if kind in ("scan", "flood", "beacon"):
            why += "; these packets may be calls or replies"
        if event.run:
            why += f"; it began on {name(event.run)}"
        if not is_news:
            why += (
                "; it did the like on earlier days" if event.is_recurring else "; such events are common here"
            )
        return Finding(
            id=finding_id(name(event.run), kind, *identity),
            kind=kind,
            address=address,
            peer=peer,
            hours=list(event.hours),
            value=event.value - event.busiest[0],
            baseline=event.usual - event.busiest[1],
            why=why,
            command=(self.drill_both_ways if is_exchange else self.drill)(hours, **ends),
            day=name(),
            score=round(log10(1 + event.score), 2),
            recurring=not is_news,
            direction=direction if self.has_home and kind != "change" else None,
            since=name(event.run) if event.run else None,
        )

    def _why(self, event: Event, peer: str | None) -> str:
        value, usual = event.value - event.busiest[0], event.usual - event.busiest[1]
        has_history = len(self.history.views) > 1
        when = "the day" if event.peak == WHOLE_DAY else f"hour {event.peak}"
        if event.is_part:
            when = f"hour{'s' * (len(event.hours) > 1)} {hours_text(event.hours)}"
        if event.rule == "beacon":
            why = f"sent {peer} a steady {value:,} packet{'s' * (value != 1)} an hour"
            why += f", in {len(event.hours)} hours"
            if has_history and not event.is_recurring:
                why += ", on a new link" if event.is_resident else ", and that address is new"
            return why
        if event.rule in ("packets", "silence"):
            did = f"{'received' if event.by_destination else 'sent'} {value:,} packets"
            did += ", spread over its hosts," * (event.manner == "carpet")
            if peer:
                did = f"{'exchanged with' if event.manner == 'two-way' else 'sent'} {peer} {event.packets:,} "
                did += f"packets{' each way' * (event.manner == 'two-way')} in {when}. "
                way = "had" if event.manner == "two-way" else "received" if event.is_of_peer else "sent"
                did += f"{peer if event.is_of_peer else event.text} {way} {value:,} in all"
        elif event.is_prefix:
            did = f"its hosts sent on {value:,} {'new ' * (event.rule == 'new-peers')}links"
        else:
            new = "new " * event.rule.startswith("new-") + "inside " * event.is_sweep
            did = (
                f"heard from {value:,} {new}sources"
                if event.by_destination
                else f"sent to {value:,} {new}destinations"
            )
        did += " besides its busiest host's" * any(event.busiest)
        if event.rule == "thin":
            return f"{did} in {when}, with {event.packets / value:.1f} packets for each"
        if event.rule in ("new-peers", "new-neighbours"):
            when = f"{event.run + 1} days" if event.run else when
            before = "on an earlier day" if event.is_part and not event.run else "in as long before"
            return f"{did} in {when}, against at most {usual:,} {before}"
        frame = self.history.frame
        alike = "like" if frame.like(0, frame.others(0)) else "earlier"
        then = "on earlier days" if event.peak == WHOLE_DAY else f"at that time on {alike} days"
        if event.rule == "silence":
            where = "at least {:,} " + then if has_history else "{:,} in its median hour"
        elif not has_history or event.is_recurring:
            where = "{:,} in its quiet hours"
        else:
            where = "{:,} on an earlier day" if event.manner == "carpet" else "at most {:,} " + then
        return f"{did}{'' if peer else f' in {when}'}, against {where.format(usual)}"

    def drill(self, hours: Sequence[int], **ends: str) -> str:
        """Return the command that lists the hosts, ports and bytes at these ends."""
        words = list(self.options)
        for end, address in zip(ends, map(_exact, ends.values()), strict=True):
            # A repeated option would widen the selection. A single host lies within what it selected before.
            while "/" not in address and f"--{end}" in words:
                del words[(at := words.index(f"--{end}")) : at + 2]
            free = [option for option in (f"--{end}", "--either") if option not in words]
            words = [*free[:1], *[address][: len(free)], *words]
        return self._command(words, hours, [*ends])

    def drill_both_ways(self, hours: Sequence[int], **ends: str) -> str:
        """Like `drill`, with the packets that came back. The end that was called has them on one port."""
        if not {"--src", "--dst", "--either"}.isdisjoint(self.options):  # Those may select one way alone.
            return self.drill(hours, **ends)
        both = ",".join(map(_exact, ends.values()))
        words = ["--src", both, "--dst", both] if len(ends) > 1 else ["--either", both]
        return self._command([*words, *self.options], hours, ["src", "dst"])

    def _command(self, words: Sequence[str], hours: Sequence[int], ends: Sequence[str]) -> str:
        when = ["--hour", hours_text(hours)] if 0 < len(hours) < len(HOURS) else []
        by = ",".join([*ends, "proto", "dport"])
        return command("drill", self.history.name(), *words, *when, "--by", by, "-n", "20")
