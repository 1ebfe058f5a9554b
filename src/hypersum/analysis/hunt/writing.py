"""Puts an incident into words, with the command that shows it."""

from collections.abc import Sequence
from dataclasses import dataclass
from datetime import date, timedelta
from math import log10
from statistics import median

import numpy as np
from msgspec.structs import replace

from hypersum.analysis.hunt.days import Day
from hypersum.analysis.hunt.findings import Direction, Finding, command, direction_of, finding_id, numbered
from hypersum.analysis.hunt.incidents import ANSWERED, OF_OPENS, SCANS, SERVICE_SHARE, Incident, Traffic
from hypersum.analysis.hunt.judging import Event
from hypersum.analysis.hunt.measures import BY_MINUTE, UNITS, Measure
from hypersum.analysis.hunt.traffic import Way
from hypersum.analysis.shared.notation import MAPPED, ONLY_IPV6, address_text, parse_range
from hypersum.analysis.shared.services import service_text
from hypersum.analysis.shared.times import hours_text
from hypersum.periods import HOURS

SERVICES = 3  # That a finding names.

_DID = {
    Measure.PORTS: "called {value} of {peer}",
    Measure.OPENS: "opened {value} to {peer}",
    Measure.BYTES: "sent {peer} {value}",
    Measure.DATAGRAMS: "sent {peer} {value}",
    Measure.NEIGHBOURS: "called {value}",
    Measure.PEERS: "called {value}",
    Measure.PROBES: "sent nothing but opens to {value}",
    Measure.TOUCHED: "sent only a few packets to {value}",
    Measure.LOAD: "sent {value}, spread over its peers,",
    Measure.SOURCES: "heard from {value}",
    Measure.SUBNET_PACKETS: "received {value}, spread over its hosts,",
    Measure.SUBNET_A_MINUTE: "received at least {value}, spread over its hosts,",
}


def counted(number: int, things: str) -> str:
    return f"{number:,} {things.removesuffix('s') if number == 1 else things}"


@dataclass(frozen=True)
class Writer:
    day: Day
    options: Sequence[str]  # What each command needs in order to read the same cells.
    has_home: bool
    lacks_old_minutes: bool = False  # An earlier day keeps only those of busy destinations.

    def finding(self, incident: Incident) -> tuple[Finding, Direction | None]:
        """Also return the way of the packets that it counts, by which `--known` may dismiss it."""
        kind, event, traffic = incident.kind, incident.event, incident.traffic
        host, peer = (
            address_text(event.host, event.bits or 8 * len(event.host)),
            event.peer and address_text(event.peer),
        )
        since = str(date.fromisoformat(self.day.name) - timedelta(event.run))
        is_turned = kind == "flood" and bool(peer)  # A flood is named by its victim.
        names = [host, *["inside"] * (event.measure in SCANS and event.is_inside and event.has_inside_peers)]
        if peer:
            names = [peer] if is_turned else [host, peer]
        elif kind in ("change", "service"):
            names = ["from", host] if kind == "change" else [host, str(event.port)]
            names += ["more"] * (event.measure is Measure.LOAD)
        way, is_sure = self._direction(incident)
        why = self._why(incident, host, peer or "") + f"; it began on {since}" * bool(event.run)
        finding = Finding(
            id=numbered(finding_id(since, kind, *names), event.number),
            kind=kind,
            address=peer if peer and is_turned else host,
            peer=host if is_turned else peer or None,
            hours=list(event.hours),
            value=event.value,
            baseline=event.usual,
            why=why,
            command=self.command(
                () if event.measure is Measure.SENT else event.hours,
                host,
                peer or None,
                is_received=event.measure.is_received,
                by_hour=event.measure is Measure.SENT,
            ),
            day=self.day.name,
            score=round(log10(1 + event.score), 2),
            recurring=not event.is_news,
            direction=way if is_sure else None,
            since=since if event.run else None,
        )
        if is_turned:
            traffic = Traffic(traffic.received, traffic.sent, traffic.minutes)
        finding = self.described(
            finding, traffic, is_received=is_turned or event.measure.is_received, event=event
        )
        if incident.part:  # Minutes have no services, so its start and its rate go by all.
            own = self.described(replace(finding, why=why), incident.part, is_received=True, event=event)
            finding = replace(own, start=finding.start, rate=finding.rate if finding.start else own.rate)
        if not event.is_news:
            like = "it did the like on earlier days" if event.is_habit else "such events are common here"
            finding = replace(finding, why=f"{finding.why}; {like}")
        return finding, way

    def _direction(self, incident: Incident) -> tuple[Direction | None, bool]:
        """Return the way of its calls, or of its packets, and whether that may be told."""
        event, traffic = incident.event, incident.traffic
        if not self.has_home or event.measure in (Measure.SENT, Measure.LOAD):
            return None, False
        own, theirs = event.is_inside, event.has_inside_peers
        if event.measure.is_received:
            own, theirs = 2 * traffic.received.inside > traffic.received.packets, own
        elif event.measure is Measure.SERVED:
            own, theirs = theirs, own
        is_sure = incident.kind == "service" or (own == theirs and (own or bool(event.peer)))
        if incident.kind == "transfer":  # An even exchange has no bulk.
            sent, received = traffic.sent, traffic.received
            is_sure |= (received.bytes or received.packets) < ANSWERED * (sent.bytes or sent.packets)
            return direction_of(own, theirs), is_sure
        if event.measure is Measure.SOURCES:  # Most of its packets may be other traffic.
            return direction_of(own, theirs), False
        if incident.kind == "flood":
            is_sure |= 2 * traffic.received.blind <= traffic.received.packets
        return direction_of(own, theirs), is_sure or bool(
            _is_calling(traffic, event) and not event.measure.is_received
        )

    def _why(self, incident: Incident, host: str, peer: str) -> str:
        event, measure, traffic = incident.event, incident.event.measure, incident.traffic
        sent, received, packets = traffic.sent, traffic.received, counted(event.value, "packets")
        hours = f"hour{'s' * (len(event.hours) > 1)} {hours_text(event.hours)}"
        if measure is Measure.SENT:
            who = f"{event.others + 1:,} of its hosts sent" if event.others else "sent"
            return f"{who} {packets} in {hours}, against at least {event.usual:,} on earlier days"
        if measure is Measure.SERVED:
            return f"accepted calls on tcp/{event.port}, as on no earlier day, and sent {packets} from it"
        if measure is Measure.PULSE:
            why = f"called {peer} about {counted(event.value, 'times')} an hour, in {len(event.hours)} hours"
            why += ", on a new link" * (event.is_news and event.has_history)
        else:
            did = _DID.get(measure, "received {value}").format(
                value=counted(event.value, UNITS[measure].text), peer=peer
            )
            when = (
                "the day"
                if event.peak is None
                else "a minute of " * (measure in BY_MINUTE) + f"hour {event.peak}"
            )
            why = (
                f"{host + ' ' if peer and incident.kind == 'flood' else ''}{did} in {when}, {_against(event)}"
            )
            why += ", going by the hours where minutes have gone" * (
                measure in BY_MINUTE and self.lacks_old_minutes
            )
        if measure.is_received:
            whose = "their" if event.bits and not measure.is_of_subnet else "its"
            sources = counted((incident.part or traffic).received.links, "links" if event.bits else "sources")
            which = f" on {' and '.join(map(service_text, incident.services))}" * bool(incident.services)
            why += f"; all {whose} packets of {hours}{which} came from {sources}"
            if received.blind and sent.packets > received.packets:  # Uploads to them would look the same.
                why += f", and it sent {sent.packets:,}"
            if (
                2 * (received.packets - received.asking - received.blind) > received.packets
                and measure not in OF_OPENS
            ):
                why += ", most as replies that it never asked for"
        elif measure in (*SCANS, Measure.PORTS, Measure.OPENS) and sent.opens:
            why += f"; {received.accepts:,} of its {counted(sent.opens, 'opens')} were accepted"
        if event.bits and not measure.is_of_subnet:
            why = f"{event.others + 1:,} of its hosts stand out alike, and one {why}"
        elif event.others and not event.bits:
            why += f"; {counted(event.others, 'other links')} did the like"
        if _is_calling(traffic, event) is None and not (
            incident.kind == "flood" and not (sent.blind or received.blind)
        ):
            cause = "handshakes don't tell" if sent.opens or received.opens else "no handshake shows"
            cause = cause if self.day.has_table else "this day doesn't keep"
            why += f"; {cause} which end called"
        return why

    def described(
        self, finding: Finding, traffic: Traffic, *, is_received: bool, event: Event | None = None
    ) -> Finding:
        """Add what its traffic says. `is_received` is whether the packets that matter went to its address."""
        main = traffic.received if is_received else traffic.sent
        start, rate = _timing(main, traffic.minutes, event) if is_received or finding.peer else (None, None)
        services, packets, total = (
            traffic.services,
            main.packets,
            traffic.sent.packets + traffic.received.packets,
        )
        if event and event.measure in SCANS and main.asking:  # A server that scans has its visitors too.
            services, packets, total = main.requests, main.asking + main.blind, main.asking
        finding = replace(
            finding,
            start=None if start is None else f"{self.day.name}T{start // 60:02}:{start % 60:02}:00Z",
            rate=float(f"{rate or packets / 3600 / len(finding.hours):.3g}"),
        )
        if self.day.has_bytes:
            finding = replace(finding, sent_bytes=traffic.sent.bytes, received_bytes=traffic.received.bytes)
        if not self.day.has_table:
            return finding
        busiest = services[np.argsort(~services[:, 1], kind="stable")[:SERVICES]].tolist()
        taps = sorted(
            ({**traffic.sent.taps, **traffic.received.taps} | main.taps).items(),
            key=lambda item: (-item[1][0], item[0]),
        )
        is_calling = _is_calling(traffic, event)
        if finding.kind == "flood":  # The victim's other callers say nothing of a flood of other packets.
            is_calling = False if event and event.measure in (*OF_OPENS, Measure.OPENS) else None
        return replace(
            finding,
            why=finding.why + self._seen_twice(main),
            services=[service_text(service) for service, own in busiest if own >= SERVICE_SHARE * total],
            taps=[self.day.tap_names[number - 1] for number, _ in taps],
            caller=None if is_calling is None else "address" if is_calling else "peer",
        )

    def _seen_twice(self, way: Way) -> str:
        packets, size = way.packets - way.repeats[0], way.bytes - way.repeats[1]
        if (times := round(way.packets / (packets or 1))) < 2:
            return ""
        *names, last = sorted(self.day.tap_names[number - 1] for number in way.repeating)
        return (
            f"; the taps {', '.join(names)} and {last} saw the same traffic, "
            f"so about {packets:,} packets and {size:,} bytes may be counted {times} times"
        )

    def command(
        self,
        hours: Sequence[int],
        host: str,
        peer: str | None,
        *,
        is_received: bool = False,
        by_hour: bool = False,
    ) -> str:
        """Return a command that reads no capture, so that it still works when those have expired."""
        words, when = list(self.options), ["--hour", hours_text(hours)] * (0 < len(hours) < len(HOURS))
        if by_hour or not (self.day.has_table or peer):
            return command("host", _exact(host), self.day.name, *words, *when)
        ends = {"src": host, "dst": peer} if peer else {"dst" if is_received else "src": host}
        if peer and {"--src", "--dst", "--either"}.isdisjoint(words):  # Those may select one way alone.
            words = ["--src", (both := f"{_exact(host)},{_exact(peer)}"), "--dst", both, *words]
        else:
            for end, address in ends.items():
                # A repeated option would widen the selection. One host lies within what it selected before.
                while "/" not in address and f"--{end}" in words:
                    del words[(at := words.index(f"--{end}")) : at + 2]
                if free := [option for option in (f"--{end}", "--either") if option not in words]:
                    words = [free[0], _exact(address), *words]
        if not self.day.has_table:
            return command("query", self.day.name, *words, *when)
        return command(
            "drill", self.day.name, *words, *when, "--by", ",".join([*ends, "service"]), "-n", "24"
        )


def _is_calling(traffic: Traffic, event: Event | None) -> bool | None:
    """Whether the suspect opened the connections. If its own calls rose, those that it got don't count."""
    if event and event.measure in (*SCANS, Measure.PORTS, Measure.OPENS):
        return 2 * traffic.sent.opens >= event.value or None
    return False if event and event.measure is Measure.SERVED else traffic.is_calling


def _against(event: Event) -> str:
    if not event.has_history:
        return (
            f"against {event.usual:,} in its median hour"
            if event.usual
            else "with little or nothing to compare"
        )
    if event.usual:
        return f"against {event.usual:,} on earlier days"
    return f"against under {UNITS[event.measure][event.peak is None]:,} on earlier days"


def _timing(way: Way, minutes: Way, event: Event | None) -> tuple[int | None, float | None]:
    """Return the first minute and the peak rate, if the receiver's minutes are mostly of these packets."""
    if not minutes.minutes or not way.packets <= minutes.packets <= 2 * way.packets:
        return None, None
    column = int(event is not None and event.measure in OF_OPENS)
    counts = {minute: own[column] for minute, own in minutes.minutes.items()}
    calm = median(counts.get(minute, 0) for minute in range(min(counts) // 60 * 60, max(counts) + 1))
    # A later hour may be far busier, but the start lies in the first.
    peak = max(count for minute, count in counts.items() if minute // 60 == min(counts) // 60)
    least = calm + (peak - calm) / 4 if peak > 2 * calm else peak / 4
    first = min(minute for minute, count in counts.items() if count >= least)
    # It may have begun late in the minute before, which then has at least a second's worth of it.
    first -= counts.get(first - 1, 0) > 2 * calm + peak / 60
    return first, max(own[0] for own in minutes.minutes.values()) / 60


def _exact(address: str) -> str:
    """Write it for an option. A mapped address would otherwise select its IPv4 form too."""
    return address + ONLY_IPV6 * parse_range(address)[0].startswith(MAPPED)
