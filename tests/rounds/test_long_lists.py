"""Top lists of 1,000 come from the stored summaries, and `verify` makes those again from the tiles."""

import random
from collections import Counter
from ipaddress import IPv4Address

import pytest
from msgspec.structs import replace

from hypersum.analysis.query import verify
from hypersum.analysis.query.top import top
from hypersum.analysis.reader.view import View
from hypersum.analysis.shared.selection import Selection
from hypersum.client.cluster import Cluster
from hypersum.client.net.transport import Transport
from hypersum.matrix.keys import Section
from hypersum.periods import start_s
from tests.faults.captures import FILE_HEADER, record

DAY = "2027-01-04"


@pytest.fixture(scope="module")
def published(start_module_cluster):
    rng, links = random.Random(0), set()
    with Cluster(start_module_cluster(3, tile_cells=8000).directory / "client.toml") as link:
        for number, packets in enumerate((20_000, 500, 500, 30)):
            pairs = [[IPv4Address(int(5000 ** rng.random())) for _ in "sd"] for _ in range(packets)]
            links.update(map(tuple, pairs))
            records = (record(start_s(DAY) + number, 0, tuple(map(str, pair))) for pair in pairs)
            link.upload("tap", str(number), FILE_HEADER + b"".join(records))
            link.publish(DAY)
        yield View.open(link, Selection((DAY,))), links


def test_the_top_thousand_need_no_scan(published, monkeypatch):
    view, links = published
    monkeypatch.delattr(View, "reduce")
    for side, by in enumerate(("fan-out", "fan-in")):
        degrees = Counter(sorted(link[side] for link in links)).most_common(1000)
        assert [(IPv4Address(one.address), one.value) for one in top(view, by, 1000)] == degrees


def test_verify_finds_a_wrong_degree_far_down_a_list(published, monkeypatch):
    def wrong(data, summary_of=verify.summary_of):
        part = (summary := summary_of(data)).sections[Section.SRC4]
        ranking = [*part.inner.by_degree]
        ranking[700] = b"\x01\x02\x03\x04", ranking[700][1]
        summary.sections[Section.SRC4] = replace(part, inner=replace(part.inner, by_degree=tuple(ranking)))
        return summary

    assert verify.verify(published[0], DAY).ok
    monkeypatch.setattr(verify, "summary_of", wrong)
    assert f"{DAY}: its tiles don't add up to its page's summary" in verify.verify(published[0], DAY).problems


def test_a_new_reader_has_a_long_top_list_after_two_requests(published, monkeypatch):
    """A short one may come with the manifest: see tests/cluster/test_openings.py."""
    routes, stream = [], Transport.stream

    def noting(transport, address, route, *rest):
        routes.append(route.split("/")[2])
        return stream(transport, address, route, *rest)

    monkeypatch.setattr(Transport, "stream", noting)
    monkeypatch.setattr("hypersum.client.requester.load", lambda *_: published[0].source.config)
    monkeypatch.setattr("hypersum.analysis.reader.outline._recent.get", lambda _: None)
    with Cluster("client.toml") as reader:
        assert top(View.open(reader, Selection((DAY,))), "fan-out", 1000)
    assert list(dict.fromkeys(routes)) == ["find-manifest", "jobs"]
