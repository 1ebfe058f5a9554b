"""`hunt --follow` reports each finding once, through restarts and a webhook that fails."""

import json
import subprocess
import sys
import threading
import time
from contextlib import closing, contextmanager
from http.server import BaseHTTPRequestHandler, HTTPServer

import msgspec
import pytest

from hypersum.analysis.hunt.follow import Follower, Webhook
from hypersum.analysis.hunt.search import hunt
from hypersum.analysis.selection import Selection
from hypersum.analysis.store import open_source
from hypersum.errors import HypersumError
from tests.analysis.stores import pcap, publish


def scan(source, peers):
    return {(source, f"10.1.{n // 256}.{n % 256}"): 1 for n in range(peers)}


@pytest.fixture
def hook():
    """A webhook that answers with its `statuses` first, and keeps what it accepts."""

    class Handler(BaseHTTPRequestHandler):
        def do_POST(self):
            body = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
            if (status := server.statuses.pop(0) if server.statuses else 204) == 204:
                server.accepted.append(body)
            self.send_response(status)
            self.send_header("Location", "/")
            self.end_headers()

    with HTTPServer(("127.0.0.1", 0), Handler) as server, pytest.MonkeyPatch.context() as patch:
        patch.setenv("no_proxy", "127.0.0.1")
        server.statuses, server.accepted, server.url = [], [], f"http://127.0.0.1:{server.server_port}/secret"
        threading.Thread(target=server.serve_forever).start()
        yield server
        server.shutdown()


def test_findings_are_printed_once_and_posted_once_the_webhook_works(tmp_path, hook):
    store = publish(tmp_path, {("2026-06-01", 1): scan("192.0.2.9", 1200)})
    printed, notes, hook.statuses = [], [], [500, 302]

    def follower():
        return Follower(
            open_source(store),
            Selection(()),
            lambda view: msgspec.to_builtins(hunt(view)),
            tmp_path / "state",
            webhook=Webhook(hook.url),
            on_finding=printed.append,
            on_note=notes.append,
        )

    with closing(follower()) as first:
        first.turn()
        publish(tmp_path, {("2026-07-01", 1): scan("192.0.2.1", 1200)})
        first.turn()
        with pytest.raises(HypersumError, match="stop the other"):
            follower()
    assert ([f["address"] for f in printed], hook.accepted) == (["192.0.2.1"], [])
    publish(tmp_path, {("2026-07-01", 2): scan("192.0.2.1", 1500) | scan("192.0.2.2", 1100)})
    with closing(follower()) as second:
        for _ in range(3):
            second.turn()
    assert [f["address"] for f in printed] == ["192.0.2.1", "192.0.2.2"]
    assert hook.accepted == printed
    assert len(notes) == 2 and "secret" not in "".join(notes)


def test_the_command_follows_a_cluster_s_snapshots(start_cluster, tmp_path, hook):
    client_file = start_cluster(1).client_file

    @contextmanager
    def following():
        options = ["--webhook", hook.url, "--state", tmp_path / "state", "--store", client_file]
        command = [sys.executable, "-m", "hypersum", "hunt", "--follow", *options]
        with subprocess.Popen(command, stdout=subprocess.PIPE) as process:
            try:
                yield process
            finally:
                process.terminate()

    with open_source(client_file) as cluster:
        for count, source in enumerate(["192.0.2.1", "192.0.2.2"], 1):
            with following() as process:
                now = int(time.time())
                cluster.upload("tap", source, pcap((now, *ends, 1) for ends in scan(source, 1200)))
                finding = json.loads(process.stdout.readline())
                assert (finding["kind"], finding["address"], finding["value"]) == ("scan", source, 1200)
                while len({each["id"] for each in hook.accepted}) < count:
                    time.sleep(0.05)
                assert hook.accepted[-1] == finding
