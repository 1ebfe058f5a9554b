"""Gives findings their bytes and services, which tell an upload from a flood. No rule rests on them."""

from collections import Counter
from operator import add

from msgspec.structs import replace

from hypersum.analysis.addresses import Addresses
from hypersum.analysis.hunt.by_service import ByService
from hypersum.analysis.hunt.findings import Finding
from hypersum.analysis.notation import parse_range
from hypersum.analysis.services import service_text
from hypersum.analysis.threads import each, helpers
from hypersum.analysis.view import View
from hypersum.matrix.keys import addressed_sections

FINDINGS = 20  # Each costs four reads of its rows.
SERVICES = 3


def with_volumes(view: View, findings: list[Finding]) -> list[Finding]:
    return [*each(lambda one: _described(view, one), findings[:FINDINGS]), *findings[FINDINGS:]]


def _described(view: View, finding: Finding) -> Finding:
    """Count its address's packets both ways: all of them, or those with its peer."""
    if finding.kind == "quiet-tap" or (view := view.where(days=(finding.day,), cut=())).lack_of_bytes:
        return finding
    own, peer = (Addresses.of([parse_range(one)]) if one else None for one in (finding.address, finding.peer))
    by = view.selection.filter
    ways = [view.where(filter=by.within(src=src, dst=dst)) for src, dst in ((own, peer), (peer, own))]

    def size(way: View) -> int:
        return way.where(hours=tuple(finding.hours)).in_bytes().totals().packets

    with helpers(2 * len(ways)) as pool:
        sizes, packets = pool.map(size, ways), pool.map(_services, ways, (False, True))
        services = [service_text(service) for service, _ in add(*packets).most_common(SERVICES)]
        return replace(finding, sent_bytes=next(sizes), received_bytes=next(sizes), services=services)


def _services(way: View, by_destination: bool) -> Counter[int]:
    way, packets = way.reading(by_service=True), Counter[int]()
    for section in addressed_sections(by_destination):
        for lines in way.reduce(section.with_service, ByService()):
            packets.update(dict(lines.tolist()))
    return packets
