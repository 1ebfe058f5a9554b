"""A webhook, and a scan for `hunt --follow` to find."""

import json
import subprocess
import sys
import threading
from contextlib import contextmanager
from http.server import BaseHTTPRequestHandler, HTTPServer

import pytest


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


DAY = "2026-06-01"
USUAL = {(DAY, hour): {("10.0.0.1", "10.9.9.9"): 1000 + 37 * hour} for hour in range(24)}


@contextmanager
def command(folder, *options):
    """Yield functions that return the follower's findings and notes so far."""
    words = [sys.executable, "-m", "hypersum", "hunt", DAY, "--follow", "--state", folder / "state", *options]
    out, err = folder / "out", folder / "err"
    with out.open("w") as o, err.open("w") as e, subprocess.Popen(words, stdout=o, stderr=e) as process:
        try:
            yield (
                lambda: [json.loads(line) for line in out.read_text().split("\n")[:-1]],
                lambda: err.read_text().splitlines()[1:],
            )
        finally:
            process.terminate()
