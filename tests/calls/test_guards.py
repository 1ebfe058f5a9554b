"""A token is checked when its request is carried out, and a sender's word is bounded."""

import json
import ssl
from contextlib import closing
from http.client import HTTPSConnection

import pytest
from msgspec.structs import replace

from hypersum.client import tokens
from hypersum.client.cluster import Cluster
from hypersum.errors import Denied, Refused
from hypersum.plan import records
from hypersum.plan.receipt import Parent
from hypersum.protocol import api, uploads
from tests.client.commands import Traffic
from tests.cluster.plain import settled
from tests.ops.days import connect

DAY = "2020-05-01"


@pytest.fixture(scope="module")
def client(cluster):
    with connect(cluster) as client:
        yield client


def begin(cluster, token, method, path, body, early):
    """Send a request's head and its first bytes. Return a function that sends the rest, for the reply."""
    context = ssl.create_default_context(cafile=cluster.directory / "ca.pem")
    link = HTTPSConnection(cluster.nodes[1].address, context=context, timeout=60)
    link.request(
        method, path, body[:early], {"Authorization": f"Bearer {token}", "Content-Length": len(body)}
    )

    def finish():
        with closing(link):
            link.send(body[early:])
            return (reply := link.getresponse()).status, reply.read()

    return finish


def status_of(cluster, token, method, path, body):
    return settled(lambda: begin(cluster, token, method, path, body, len(body))())[0]


def test_a_request_that_began_before_its_token_was_revoked_does_nothing(cluster, client):
    token = tokens.create(client, "leaver", "admin", None, None)
    again = json.dumps({"name": "back", "secret": "s" * 32, "grants": "admin"}).encode()
    held = [
        begin(cluster, token, "POST", "/v1/create-token", again, 1),
        begin(cluster, token, "POST", "/v1/backup", b"{}", 1),
        begin(cluster, token, "PUT", "/v1/captures/east/a.pcap", Traffic(DAY).pcap(), 100),
    ]
    client.call(api.RevokeToken("leaver"))
    *calls, (status, reason) = (finish() for finish in held)
    assert [reply[0] for reply in calls] == [403] * 2
    assert status == (503 if b"this node has stood still" in reason else 403)
    assert "back" not in [one.name for one in client.call(api.ListTokens())]
    assert not client.call(api.GetDay(DAY)).receipts


def test_a_bound_token_can_use_no_ticket_of_another_tap(cluster, client):
    lease = client.call(uploads.OpenUpload("south", (1,)))
    targets = lease.placements[0][0].targets
    shard = uploads.PutShard(lease.ticket, targets[0].node, 0, 1, 0, 1)
    calls = [
        uploads.SendBundle(lease.ticket, targets, (("b.pcap", Traffic(DAY).pcap()),)),
        uploads.EndUpload(lease.ticket, "b.pcap", (), ()),
        uploads.CountPiece(lease.ticket, 0, b"", None),
        uploads.Protect(lease.ticket, 0, (("", 1),), ("",)),
    ]
    token = tokens.create(client, "north", "tap", "north", None)
    requests = [("POST", call.route(), records.encode(call)) for call in calls]
    for request in *requests, ("PUT", shard.path("/v1"), b"."):
        assert status_of(cluster, token, *request) == 403, request[1]
    with Cluster(cluster.client_file, token=token) as north, pytest.raises(Denied):
        north.call(uploads.DropUpload(lease.ticket))


@pytest.mark.parametrize(
    "padding", [{"days": ((DAY, bytes(16)),) * 1000}, {"days": ((DAY, bytes(16)),) * 2}, {"head": bytes(999)}]
)
def test_an_append_with_a_padded_parent_is_refused(client, padding):
    parent = replace(Parent(bytes(16), bytes(16), 100, bytes(16), 0, ((DAY, bytes(16)),)), **padding)
    with pytest.raises(Refused, match=r"malformed|over 400 days"):
        client.upload("east", "open.pcap", Traffic(DAY).pcap(), parent=parent)


def test_an_upload_that_a_revoked_token_began_can_be_ended_with_a_valid_one(cluster, client):
    with Cluster(cluster.client_file, token=tokens.create(client, "old", "tap", None, None)) as old:
        lease = old.call(uploads.OpenUpload("west", (1,)))
    client.call(api.RevokeToken("old"))
    files = (("c.pcap", Traffic("2020-05-02").pcap()),)
    call = uploads.SendBundle(lease.ticket, lease.placements[0][0].targets, files)
    assert status_of(cluster, client.config.token, "POST", call.route(), records.encode(call)) == 200
    assert client.call(api.GetDay("2020-05-02")).receipts == 1
