"""A node of several processes must look like one node, and fail like one."""

import json
import os
import re
import signal
import ssl
from concurrent.futures import ThreadPoolExecutor, as_completed
from contextlib import ExitStack, closing
from http.client import HTTPSConnection
from pathlib import Path
from select import select

import pytest
from msgspec.structs import replace

from hypersum.analysis.jobs.reductions import Take
from hypersum.analysis.jobs.scan import Recipe
from hypersum.analysis.jobs.scan_plans import TileList
from hypersum.analysis.jobs.sweep import Sweep
from hypersum.analysis.reader.sites import ask
from hypersum.analysis.shared.addresses import Addresses
from hypersum.analysis.shared.selection import Filter
from hypersum.client import health
from hypersum.client.cluster import Cluster
from hypersum.deploy import local
from hypersum.deploy.local_processes import find_nodes, has_ended, spawn
from hypersum.errors import Denied, NotFound
from hypersum.matrix.keys import FIRST, LAST, Section
from hypersum.matrix.summary import Summary
from hypersum.plan import records
from hypersum.plan.manifest import Page, TileEntry
from hypersum.plan.stored import Ref
from hypersum.protocol import api, cutting
from hypersum.protocol.uploads import AwaitReady
from hypersum.store.blobs import Blobs
from tests.client.commands import Traffic, wait_for
from tests.cluster.plain import reply_to, request, wait_until_ready
from tests.ops.days import Day, connect, end
from tests.support.cluster.readers import with_cores

CORES = 3
DAY = "2027-01-04"


def start(cluster):
    """Return the node, started with CORES whatever the machine has."""
    [node] = cluster.nodes
    node = replace(node, pid=spawn(with_cores(node.command, CORES), node.log))
    with connect(cluster) as client:
        wait_for(lambda: client.call(api.GetStatus(), patience_s=60).reports, "it is back")
    wait_until_ready(cluster, CORES)
    return node


@pytest.fixture
def alone(start_cluster):
    cluster = start_cluster(1)
    local.down(cluster.directory)
    return cluster, start(cluster)


def children_of(node):
    children = Path(f"/proc/{node.pid}/task/{node.pid}/children").read_text().split()
    assert len(children) == CORES
    return list(map(int, children))


def report_of(client):
    return wait_for(lambda: client.call(api.GetStatus()).reports, "a report in this term")["0"]


def send_through_each_child(cluster, day, times=2):
    for _ in range(times * CORES):
        with connect(cluster) as client:
            day.send(client)


def test_what_the_children_did_adds_up_to_one_node(alone):
    cluster, node = alone
    label = Path(node.dir, "disk.json")
    send_through_each_child(cluster, day := Day(DAY))
    with connect(cluster) as client:
        before = json.loads(label.read_text())["witness"][1]
        day.send(client)
        assert json.loads(label.read_text())["witness"][1] > before  # By the time of the acknowledgement.
        packets = client.publish(DAY).packets
        day.check(client)
        client.rebuild(DAY)
        day.check(client)
        [counted] = re.findall(rb"\nhypersum_acknowledged_packets_total (.*)", client.metrics(node.address))
        assert float(counted) == packets
        blobs = Blobs(Path(node.dir))
        wait_for(lambda: report_of(client).used_bytes == sum(blobs.survey(None).values()), "sizes agree")
    assert find_nodes(cluster.directory / "cluster.toml") == {node.pid: Path(node.dir)}


def test_every_child_learns_of_tokens(alone):
    cluster, _ = alone
    secret, own = "s" * 32, cluster.directory / "reader.toml"
    own.write_text(cluster.client_file.read_text().replace(cluster.config.admin_token, secret))
    with connect(cluster) as admin:
        admin.call(api.CreateToken("reader", secret, "read"))
        for _ in range(2 * CORES):
            with Cluster(own) as reader:
                assert reader.days() == []
        admin.call(api.RevokeToken("reader"))
        for _ in range(2 * CORES):
            with Cluster(own) as reader, pytest.raises(Denied):
                reader.days()


def ask_two_children(cluster, route, call, stack):
    """One may stand still."""

    def ask():
        return reply_to(cluster, "POST", route, json.dumps(call))[0]

    pool = stack.enter_context(ThreadPoolExecutor(2))
    assert 200 in (done.result() for done in as_completed([pool.submit(ask), pool.submit(ask)]))


@pytest.mark.parametrize(("change", "right"), [("create", 200), ("revoke", 403)])
def test_a_child_that_is_late_neither_denies_a_new_token_nor_takes_a_revoked_one(alone, change, right):
    cluster, node = alone
    context, statuses = ssl.create_default_context(cafile=cluster.directory / "ca.pem"), set()
    for number, child in enumerate(children_of(node)):
        with ExitStack() as stack:
            links = [HTTPSConnection(node.address, context=context, timeout=60) for _ in range(2 * CORES)]
            for link in links:  # They are dealt to the children in turn.
                stack.enter_context(closing(link)).connect()
            call = {"name": f"t{number}", "secret": (secret := f"t{number}" * 16), "grants": "tap"}
            if change == "revoke":
                assert reply_to(cluster, "POST", "/v1/create-token", json.dumps(call))[0] == 200
                call = {"name": call["name"]}
            os.kill(child, signal.SIGSTOP)
            ask_two_children(cluster, f"/v1/{change}-token", call, stack)
            for link in links:
                link.request("POST", "/v1/get-roster", "{}", {"Authorization": f"Bearer {secret}"})
            os.kill(child, signal.SIGCONT)
            statuses |= {link.getresponse().status for link in links}
    assert right in statuses <= {right, 503}


def test_a_carry_reaches_whichever_process_counts_the_next_piece(alone, monkeypatch):
    monkeypatch.setattr(cutting, "PIECE_BYTES", 2**12)
    cluster, traffic = alone[0], Traffic(DAY, 2000, seed=1)
    with connect(cluster) as client:
        assert client.upload("tap", "pieces.pcap", traffic.pcap()).new_packets == 2000
        assert len(client.receipts(DAY)[-1].segment.pieces) > 4 * CORES


@pytest.mark.parametrize("how", [signal.SIGKILL, signal.SIGTERM])
def test_the_children_end_with_the_front_even_if_paused(alone, how):
    cluster, node = alone
    send_through_each_child(cluster, day := Day(DAY), times=1)
    os.kill((children := children_of(node))[0], signal.SIGSTOP)
    end(node, how=how)
    wait_for(lambda: all(map(has_ended, children)), "the children end")
    start(cluster)
    with connect(cluster) as client:
        client.publish(DAY)
        day.check(client)


def test_a_node_whose_front_is_paused_falls_silent_so_that_senders_turn_to_others(alone):
    cluster, node = alone
    context = ssl.create_default_context(cafile=cluster.directory / "ca.pem")
    headers = {"Authorization": f"Bearer {cluster.config.admin_token}"}
    with closing(HTTPSConnection(node.address, context=context, timeout=60)) as link:

        def is_silent():
            link.request("POST", AwaitReady.route(), records.encode(AwaitReady(wait=False)), headers)
            return not (select([link.sock], [], [], 1)[0] and link.getresponse().read())

        link.request("GET", "/v1/metrics", headers=headers)
        link.getresponse().read()
        os.kill(node.pid, signal.SIGSTOP)
        try:
            wait_for(is_silent, "the child stands still too")
        finally:
            os.kill(node.pid, signal.SIGCONT)
        assert link.getresponse().read()


def test_the_node_ends_with_a_child_and_says_why(alone):
    _, node = alone
    os.kill((children := children_of(node))[1], signal.SIGKILL)
    assert os.waitstatus_to_exitcode(os.waitpid(node.pid, 0)[1]) == 1
    assert all(map(has_ended, children))
    assert "a process of node 0 was killed" in node.log.read_text().splitlines()[-1]


def test_a_stalled_child_is_passed_over_until_it_wakes(alone):
    cluster, node = alone
    day = Day(DAY)
    for child in children_of(node)[:2]:
        os.kill(child, signal.SIGSTOP)
        send_through_each_child(cluster, day, times=1)
        with connect(cluster) as client:
            client.rebuild(DAY)
            day.check(client)
            assert b"hypersum_acknowledged_packets_total" in client.metrics(node.address)
        os.kill(child, signal.SIGCONT)


def test_a_stalled_child_is_reported_and_gets_no_scan(alone):
    cluster, node = alone
    os.kill(child := children_of(node)[0], signal.SIGSTOP)
    try:

        def is_reported():
            with connect(cluster) as client:
                return "stalled-process" in {
                    r.kind for r in health.judge(client.call(api.GetStatus()), [], 0)
                }

        wait_for(is_reported, "health names the node")
        with connect(cluster) as client:
            for number in range(
                4 * CORES
            ):  # Each row has its own child, which finds that there is no such tile.
                tiles = records.encode(
                    Page(
                        Summary({}),
                        (TileEntry(FIRST, LAST, Ref("scratch/0-0123456789abcdef.none", ("0",), 0, 9), 1),),
                    )
                )
                rows = Filter(src=Addresses.parse([f"10.0.0.{number}"]))
                job = Sweep(Recipe(Section.SRC4, Take(), rows), (((TileList(FIRST, LAST, tiles),),),))
                with pytest.raises(NotFound):
                    ask(client, job, patient=False)
    finally:
        os.kill(child, signal.SIGCONT)


def test_a_read_that_hangs_in_a_child_is_the_whole_nodes(alone):
    cluster, node = alone
    path = Path(
        node.dir, "blobs", blob := "scratch/0-0123456789abcdef.pipe"
    )  # The front never reads scratch.
    path.parent.mkdir(exist_ok=True)
    os.mkfifo(path)
    with request(cluster, "GET", f"/v1/blobs/{blob}?offset=0&size=1"), connect(cluster) as client:
        wait_for(lambda: report_of(client).hung, "it is reported")
        path.open("wb").close()
        wait_for(lambda: not client.call(api.GetStatus()).roster.down, "it is back")
