"""Whatever a caller makes a node hold, the node stays within its memory and goes on serving the others."""

import base64
import json
import re
import resource
import secrets
import socket
import ssl
import time
import zlib
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing, suppress
from http.client import HTTPResponse
from pathlib import Path

import msgspec
import pytest

from hypersum.deploy import local
from hypersum.deploy.local_processes import spawn
from hypersum.plan import stored
from hypersum.plan.receipt import VOID, Parent
from hypersum.protocol import api, uploads
from hypersum.server import door
from hypersum.tap.appends import Chain
from tests.capture import forms, wire
from tests.client.commands import Traffic, wait_for
from tests.cluster.plain import is_passing, settled, wait_until_ready
from tests.ops.days import connect
from tests.support.cluster.readers import with_cores

MIB = 2**20
DAY = "2027-01-04"
SMALL_CALL = "POST /v1/get-roster"  # It needs no coordinator, which a stalled disk would depose.


class Lone:
    """A cluster of one node, which can't allocate more than a gibibyte beyond what it starts with."""

    def __init__(self, cluster, stack, cores):
        local.down(cluster.directory)
        [node], self.cluster, self.stack = cluster.nodes, cluster, stack
        self.pid = spawn(with_cores(node.command, cores), node.log)
        self.client = stack.enter_context(connect(cluster))
        wait_for(lambda: self.client.call(api.GetStatus(), patience_s=60).reports, "it is back")
        wait_until_ready(cluster, cores)
        self.context = ssl.create_default_context(cafile=cluster.directory / "ca.pem")
        resource.prlimit(self.pid, resource.RLIMIT_DATA, ((self.mib("VmData") + 1024) * MIB,) * 2)
        self.began_mib = self.mib("VmHWM")

    def mib(self, field):
        return int(re.search(rf"{field}:\s*(\d+)", Path(f"/proc/{self.pid}/status").read_text())[1]) >> 10

    def limit_descriptors(self, most):
        for pid in self.pid, *Path(f"/proc/{self.pid}/task/{self.pid}/children").read_text().split():
            resource.prlimit(
                int(pid), resource.RLIMIT_NOFILE, (most, resource.getrlimit(resource.RLIMIT_NOFILE)[1])
            )

    def grown_mib(self):
        return self.mib("VmHWM") - self.began_mib

    def token(self, role):
        self.client.call(api.CreateToken((secret := secrets.token_hex(32))[:8], secret, role))
        return secret

    def plain(self):
        host, port = self.cluster.nodes[0].address.split(":")
        return self.stack.enter_context(socket.create_connection((host, int(port)), timeout=60))

    def link(self):
        (plain := self.plain()).setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, True)
        return self.stack.enter_context(self.context.wrap_socket(plain, server_hostname="127.0.0.1"))

    def begin(self, line, token, size, body=b"", headers=""):
        head = f"{line} HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer {token}\r\nContent-Length: {size}\r\n"
        (link := self.link()).sendall(f"{head}{headers}\r\n".encode())
        link.sendall(body)
        return link

    def ask(self, line, body, headers="", token=None):
        def once():
            with self.begin(line, token or self.cluster.config.admin_token, len(body), body, headers) as link:
                return reply_on(link)

        return settled(once)

    def takes_a_file(self):
        return self.client.upload("east", "a.pcap", Traffic(DAY).pcap()).packets == 300


def reply_on(link):
    with closing(HTTPResponse(link)) as reply:
        reply.begin()
        return reply.status, json.loads(reply.read())


def is_closed(link):
    link.setblocking(False)
    try:
        return not link.recv(1)
    except OSError as error:
        return not isinstance(error, BlockingIOError | ssl.SSLWantReadError)


@pytest.fixture
def node(start_cluster, request):
    with ExitStack() as stack:
        yield Lone(start_cluster(1), stack, cores=getattr(request, "param", 1))


def test_stalled_heads_take_little_memory(node):
    for headers, size in (120, 8000), (30, 1000):
        head = b"POST /v1/get-status HTTP/1.1\r\n" + b"X: %s\r\n" % (b"a" * size) * headers
        for _ in range(150):
            with suppress(OSError):
                node.link().sendall(head)
    assert node.takes_a_file() and node.grown_mib() < 80


@pytest.mark.parametrize("node", [1, 2], indirect=True)
def test_connections_without_a_token_leave_descriptors_for_others(node):
    node.limit_descriptors(256)
    links = [node.plain() for _ in range(600)]
    assert node.takes_a_file()
    wait_for(lambda: sum(map(is_closed, links)) >= 600 - 2 * 64, "all but the newest are closed")
    assert is_closed(links[0])


def test_clients_that_are_idle_give_way_and_those_that_are_not_stay(node):
    node.limit_descriptors(256)
    token, idle = node.token("read"), []
    busy = node.begin(SMALL_CALL, token, 2, b"{")
    for _ in range(80):
        idle.append(node.begin(SMALL_CALL, token, 2, b"{}"))
        assert reply_on(idle[-1])[0] == 200
    assert is_closed(idle[0]) and not is_closed(idle[-1]) and node.takes_a_file()
    busy.sendall(b"}")
    assert reply_on(busy)[0] == 200


def test_one_token_s_small_stalled_calls_leave_connections_for_others(node):
    node.limit_descriptors(512)
    faulty, sound = node.token("read"), node.token("read")
    links = [node.begin(SMALL_CALL, faulty, 2, b"{") for _ in range(140)]
    assert reply_on(links[-1])[0] == 503
    assert reply_on(node.begin(SMALL_CALL, sound, 2, b"{}"))[0] == 200 and node.takes_a_file()
    links[0].sendall(b"}")
    assert reply_on(links[0])[0] == 200
    assert reply_on(node.begin(SMALL_CALL, faulty, 2, b"{}"))[0] == 200


@pytest.mark.parametrize("node", [1, 2], indirect=True)
def test_a_node_outlasts_a_time_without_descriptors(node):
    node.limit_descriptors(0)
    time.sleep(3)  # Each of its routines has a turn.
    node.limit_descriptors(1024)
    assert node.takes_a_file()


@pytest.mark.slow
def test_a_head_or_a_body_that_stands_still_is_given_up(node):
    silent, head, body = node.plain(), node.link(), node.begin("POST /v1/jobs/q", node.token("read"), 9, b"x")
    head.sendall(b"POST /v1/get-status HTTP/1.1\r\n")
    status, reply = reply_on(body)
    assert status == 503 and "stood still" in reply["error"]
    for link in silent, head:
        with suppress(ConnectionError):
            assert not link.recv(1)


@pytest.mark.parametrize(("route", "mib"), [("get-day", 48), ("recount", 30), ("captures", 7)])
def test_a_call_of_countless_values_is_refused_unbuilt(node, route, mib):
    call = {"day": DAY, "stripes": []}
    if route == "recount":
        assert node.takes_a_file()
        call = {"receipt": msgspec.to_builtins(node.client.call(api.ListReceipts(DAY))[0])}
    body = json.dumps(call).encode()[:-1] + b', "x": [' + b"[]," * (mib * MIB // 3) + b"[]]}"
    status, reply = node.ask(f"POST /v1/{route}", body)
    assert status == 400 and " over " in reply["error"] and node.grown_mib() < 100


def test_one_token_s_stalled_bodies_leave_room_for_others(node):
    token, body = node.token("read"), bytes(64 * MIB - 1)
    links = [node.begin("POST /v1/jobs/q", token, 64 * MIB, body) for _ in range(8)]
    assert node.takes_a_file() and node.grown_mib() < 300
    status, reply = reply_on(links[-1])
    assert status == 503 and token[:8] in reply["error"]
    assert node.ask("POST /v1/captures", bytes(MIB))[0] == 400  # It is read, and names no capture.
    asked = node.begin(f"POST /v1/jobs/{'0' * 16}", node.cluster.config.admin_token, MIB, bytes(MIB))
    with asked, closing(HTTPResponse(asked)) as answer:
        answer.begin()
        assert b"a job is malformed" in answer.read()  # Another token's question is read too.


@pytest.mark.parametrize(
    ("line", "size", "descriptors"), [("PUT /v1/captures/t/a", 5 * MIB, 1024), ("POST /v1/sign-off", 40, 256)]
)
def test_several_tokens_stalled_requests_leave_room_for_another_s_file(node, line, size, descriptors):
    node.limit_descriptors(descriptors)
    sound, *faulty = (node.token("tap") for _ in range(6))
    for token in faulty:
        links = [node.begin(line, token, size, b"{") for _ in range(50)]
        assert reply_on(links[-1])[0] == 503
    data = Traffic(DAY, 60_000).pcap()
    assert node.ask("PUT /v1/captures/west/a", data, token=sound)[0] == 200


def test_a_crowd_of_whole_files_is_taken_in_turn(node):
    token, data = node.token("tap"), Traffic(DAY, 60_000).pcap()
    assert len(data) > 2 * MIB
    links = [node.begin(f"PUT /v1/captures/t/{n}", token, len(data), data[:-1]) for n in range(300)]
    assert node.takes_a_file() and node.grown_mib() < 250

    def end(number):
        links[number].sendall(data[-1:])
        if is_passing(*(reply := reply_on(links[number]))):
            reply = node.ask(f"PUT /v1/captures/t/{number}", data, token=token)
        return reply[0]

    with ThreadPoolExecutor(4) as pool:
        assert set(pool.map(end, range(8))) == {200}
    status, reply = reply_on(links[-1])
    assert status == 503 and token[:8] in reply["error"]
    assert node.ask("PUT /v1/captures/t/again", data, token=token)[0] == 200


@pytest.mark.parametrize("mib", [60, 120])
def test_a_quoted_receipt_that_unpacks_to_countless_pieces_is_refused(node, mib):
    assert node.takes_a_file()
    [listed] = msgspec.to_builtins(node.client.call(api.ListReceipts(DAY)))
    assert node.ask("POST /v1/recount", json.dumps({"receipt": listed}).encode()) == (200, None)
    packed = listed["record"]["segment"]["packed"] = list(listed["record"]["segment"]["packed"])
    one = msgspec.msgpack.encode(VOID.segment.pieces[0])
    count = mib * MIB // len(one)
    packed[2] = base64.b64encode(zlib.compress(b"\xdd" + count.to_bytes(4) + one * count, 1)).decode()
    assert node.ask("POST /v1/recount", json.dumps({"receipt": listed}).encode())[0] == 400
    assert node.grown_mib() < 200


def test_unpacked_pieces_are_kept_up_to_a_size(monkeypatch):
    monkeypatch.setattr(stored, "UNPACKED_KEPT_BYTES", 2**16)
    small, large, larger = (
        msgspec.structs.replace(VOID.segment, packed=stored.pack(VOID.segment.pieces * n))
        for n in (2, 5000, 5001)
    )
    assert (first := large.pieces) is large.pieces and len(larger.pieces) == 5001
    assert first is not large.pieces and first == large.pieces and small.pieces is small.pieces


def test_a_part_of_a_file_is_not_acknowledged(node):
    data, put = Traffic(DAY).pcap(), "PUT /v1/captures/east/a.pcap"
    status, reply = node.ask(put, data[:5000], f"Content-Range: bytes 0-4999/{len(data)}\r\n")
    assert status == 400 and "Content-Range" in reply["error"]
    status, reply = node.ask(put, data, f"Content-Range: bytes 0-{len(data) - 1}/{len(data)}\r\n")
    assert (status, reply["new_packets"]) == (200, 300)


@pytest.mark.parametrize("line", ["Authorization : Bearer {}", "Authorization: Bearer {}\0", "X: {}" * 200])
def test_a_malformed_head_gets_json_that_quotes_nothing(node, line):
    line = line.replace("{}", token := node.cluster.config.admin_token)
    (link := node.link()).sendall(f"POST /v1/list-days HTTP/1.1\r\nHost: x\r\n{line}\r\n\r\n".encode())
    status, reply = reply_on(link)
    assert status == reply["status"] == 400 and token[:16] not in reply["error"]


def test_a_tap_may_count_a_piece_whose_parent_has_the_most_interfaces(node):
    parent = Parent(b"", b"", 1, b"", 0, (), bytes(2**21))
    call = msgspec.msgpack.encode(uploads.CountPiece(b"", 0, b"", None, parent))
    with closing(
        HTTPResponse(node.begin("POST /v1/count-piece", node.token("tap"), len(call), call))
    ) as reply:
        reply.begin()
        assert reply.status == 200


def test_appends_of_a_file_with_many_interfaces_are_taken(node, tmp_path):
    ng, packets = forms.Ng(), wire.traffic(600)
    (path := tmp_path / "a.pcapng").write_bytes(ng.section() + ng.interface() * 300)
    with closing(Chain(path)) as chain:
        for first in range(0, 600, 200):
            with path.open("ab") as file:
                file.write(b"".join(wire.block(packet, ng) for packet in packets[first : first + 200]))
            append = chain.cut(closed=True)
            chain.advance(append, ack := node.client.upload("east", "a", append.body, parent=append.parent))
            assert (ack.packets, ack.new_packets) == (first + 200, 200)


def test_only_some_connections_are_kept_with_the_buffers_of_a_shard(node):
    token, data, kept = node.token("tap"), bytes(MIB), 0
    for _ in range(door.MAX_SWOLLEN + 10):
        lease = node.client.call(uploads.OpenUpload("east", (1,)))
        path = uploads.PutShard(lease.ticket, "0", 0, 1, 0, len(data)).path("/v1")
        with closing(HTTPResponse(node.begin(f"PUT {path}", token, len(data), data))) as reply:
            reply.begin()
            assert uploads.unwrap(reply.read())
            kept += not reply.will_close
    assert kept == door.MAX_SWOLLEN
