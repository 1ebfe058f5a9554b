"""What a new reader fetches first is fetched and encoded once for a whole crowd, and sent in small writes."""

import asyncio
import json
from collections import Counter
from types import SimpleNamespace

import pytest
import zstandard
from aiohttp import web
from aiohttp.test_utils import make_mocked_request

from hypersum.analysis.query.top import top
from hypersum.analysis.reader.view import View
from hypersum.analysis.shared.selection import Selection
from hypersum.client.cluster import Cluster
from hypersum.client.net import transport
from hypersum.plan.stored import Ref
from hypersum.protocol import api
from hypersum.server import openings, replies
from tests.cluster.plain import reply_to
from tests.placement.site import capture

DAY, CROWD = "2026-01-05", 300


@pytest.mark.parametrize("is_fresh", [True, False])
def test_a_crowd_s_manifest_reaches_a_node_once_for_each_version(monkeypatch, is_fresh):
    monkeypatch.setattr(openings, "find_roots", lambda _: api.Roots((), 0))
    moved, newest = Counter(), SimpleNamespace()

    async def part(found):
        moved["from a holder"] += 1
        return b"manifest " + found.digest

    async def ask(call):
        is_sent = is_fresh and call.known != newest.digest
        moved["from the coordinator"] += is_sent
        return api.Found(Ref("a", (), 0, 0), newest.digest, manifest=(b"manifest " + newest.digest) * is_sent)

    async def scenario():
        own = openings.Openings(SimpleNamespace(part=part, follower=None))
        for newest.digest in b"1", b"2":
            for known in [b"", b"0"] * CROWD:
                found = await own.find(api.FindManifest(DAY, known=known), ask)
                assert (found.digest, found.manifest) == (newest.digest, b"manifest " + newest.digest)
            assert not (await own.find(api.FindManifest(DAY, known=newest.digest), ask)).manifest

    asyncio.run(scenario())
    assert +moved == {"from the coordinator" if is_fresh else "from a holder": 2}


def test_the_roster_is_encoded_once_for_each_change():
    made, nobody = [], frozenset()
    follower = SimpleNamespace(view=object(), down=nobody, quiet=nobody, slow=nobody, full=nobody)
    follower.require_view = lambda: follower.view
    follower.roster = lambda: made.append(None) or len(made)
    own = openings.Openings(SimpleNamespace(follower=follower))
    for number, name in enumerate(["view", "down", "quiet", "slow", "full"], 1):
        setattr(follower, name, frozenset("a"))
        assert {own.roster(packed=False) for _ in range(CROWD)} == {b"%d" % number}
        assert zstandard.decompress(own.roster(packed=True)) == b"%d" % number


def test_stalled_readers_of_one_answer_hold_it_once_and_one_write_each():
    answer, writes = bytes(replies.HELD_BYTES // 8), []

    class Stalled(web.StreamResponse):
        async def write(self, data):
            writes.append(len(data))
            await asyncio.Event().wait()

    async def scenario():
        own, request = replies.Replies(None), make_mocked_request("POST", "/")
        request.transport.get_extra_info = lambda _: None
        crowd = [asyncio.create_task(own.send(request, Stalled(), answer)) for _ in range(CROWD)]
        while len(writes) < CROWD:
            assert not (await asyncio.wait(crowd, timeout=0.01))[0]  # None is refused, or spooled.

    asyncio.run(scenario())
    assert set(writes) == {replies.WRITE_BYTES}


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster(1)


def test_a_new_publication_s_totals_and_top_lists_need_no_call_but_the_first(cluster):
    paths, stream = set(), transport.Transport.stream
    with Cluster(cluster.client_file) as sender:
        for version in 1, 2:
            sender.upload("tap", f"{version}.pcap", capture(DAY, version))
            sender.publish(DAY)
            with Cluster(cluster.client_file) as reader:
                own = reader._transport
                own.stream = lambda *given, own=own: paths.add(given[1]) or stream(own, *given)
                view = View.open(reader, Selection((DAY,)))
                assert view.totals().packets == top(view, "dst-packets", 1)[0].value == 20 * version
    assert paths == {api.FindManifest.route()}


def test_the_roster_is_compressed_only_for_those_who_ask(cluster, monkeypatch):
    encodings, read_body = set(), transport.read_body
    monkeypatch.setattr(
        transport,
        "read_body",
        lambda reply: encodings.add(reply.getheader("Content-Encoding")) or read_body(reply),
    )
    with Cluster(cluster.client_file) as reader:
        (member,) = reader.call(api.GetRoster()).members
    assert encodings == {"zstd"}
    status, plain = reply_to(cluster, "POST", api.GetRoster.route(), b"{}")
    assert (status, [one["id"] for one in json.loads(plain)["members"]]) == (200, [member.id])
