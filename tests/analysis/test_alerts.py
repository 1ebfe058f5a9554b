"""A follower's findings reach a webhook, a chat, a mailbox and a syslog server, and no secret is shown."""

import json
import socket
import sqlite3
import threading
from contextlib import closing, contextmanager
from email import message_from_bytes, policy
from http.server import BaseHTTPRequestHandler, HTTPServer
from socketserver import StreamRequestHandler, TCPServer
from types import SimpleNamespace

import pytest

from hypersum.analysis.hunt import follow
from hypersum.analysis.hunt.alerts import Undelivered, Webhook, services
from hypersum.analysis.hunt.outbox import Outbox
from hypersum.analysis.reader import measured
from hypersum.errors import HypersumError
from tests.analysis.stores import publish
from tests.client.commands import wait_for
from tests.support.analysis.following import DAY, USUAL, command, scan

FINDING = {"id": "a1", "kind": "quiet-tap", "address": "east\nwing", "day": DAY, "why": "w", "command": "c"}


class Web(BaseHTTPRequestHandler):
    def do_POST(self):
        body = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
        self.server.got.append((self.path, dict(self.headers), body))
        self.send_response(self.server.status, self.path)
        self.send_header("Location", "/")
        self.end_headers()

    def do_GET(self):
        self.send_response(200)
        self.end_headers()

    def log_message(self, *_):
        pass


class Mail(StreamRequestHandler):
    def handle(self):
        self.wfile.write(b"220 here\r\n")
        while (line := self.rfile.readline().upper()) and not line.startswith(b"QUIT"):
            if line.startswith(b"DATA"):
                self.wfile.write(b"354 go on\r\n")
                data = b"".join(iter(self.rfile.readline, b".\r\n"))
                self.server.got.append(message_from_bytes(data, policy=policy.default))
            self.wfile.write(b"250 fine\r\n")
        self.wfile.write(b"221 bye\r\n")


@contextmanager
def serving(kind, handler):
    with kind(("127.0.0.1", 0), handler) as server:
        server.got, server.status, server.host = [], 200, f"127.0.0.1:{server.server_address[1]}"
        threading.Thread(target=server.serve_forever, args=[0.02]).start()
        try:
            yield server
        finally:
            server.shutdown()


@pytest.fixture
def web(monkeypatch):
    monkeypatch.setenv("no_proxy", "127.0.0.1")
    with serving(HTTPServer, Web) as server:
        yield server


def test_the_command_tells_a_webhook_a_chat_a_mailbox_and_a_syslog_server(tmp_path, web):
    store = publish(tmp_path, USUAL | {(DAY, 1): USUAL[DAY, 1] | scan("192.0.2.9", 1200)})
    with serving(TCPServer, Mail) as mail, socket.socket(type=socket.SOCK_DGRAM) as syslog:
        syslog.bind(("127.0.0.1", 0))
        syslog.settimeout(60)
        urls = f"mmost://{web.host}/secret", f"mailto://{mail.host}?from=a@b.test&to=soc@b.test&mode=insecure"
        (tmp_path / "urls").write_text("\ufeff# Ours\r\n" + "\r\n".join(urls))
        options = (
            "--notify",
            f"@{tmp_path}/urls",
            "--notify",
            f"rsyslog://127.0.0.1:{syslog.getsockname()[1]}",
        )
        hook = "--webhook", f"http://{web.host}/plain", "--webhook-header", "authorization: Bearer secret"
        with command(tmp_path, "--store", store, *options, *hook) as (found, notes):
            logged = syslog.recv(4096).decode()
            wait_for(lambda: mail.got and len({path for path, *_ in web.got}) == 2, "all have been told")
    posts, first = {path: rest for path, *rest in reversed(web.got)}, found()[0]
    assert posts["/plain"][0]["Authorization"] == "Bearer secret" and posts["/plain"][1] == first
    assert mail.got[0]["To"] == "soc@b.test" and "scan 192.0.2.9" in mail.got[0]["Subject"]
    for text in logged, posts["/hooks/secret"][1]["text"], mail.got[0].get_body(["plain"]).get_content():
        assert first["id"] in text and "192.0.2.9" in text
    assert "secret" not in "".join(notes())


@pytest.mark.parametrize("status", [302, 401, 500, None])
def test_a_failure_is_named_without_its_secrets(web, status, capfd):
    web.status = status
    with socket.socket() as closed:
        closed.bind(("127.0.0.1", 0))
        host = web.host if status else f"127.0.0.1:{closed.getsockname()[1]}"
        urls = f"mmost://{host}/secret", f"json://me:sec%72et@{host}/secret?+Key=secret"
        for channel in Webhook(f"http://{host}/secret", ["Key: secret"]), *services(urls):
            with pytest.raises(Undelivered, match=str(status or "(?i)connection")) as failure:
                channel.send(json.dumps(FINDING).encode())
            assert "secret" not in str(failure.value) + "".join(capfd.readouterr())
    assert not any("east\n" in json.dumps(body).replace("\\n", "\n") for *_, body in web.got[1:])


@pytest.mark.parametrize(
    "make",
    [
        lambda: services(["nothing://secret"]),
        lambda: services(["https://127.0.0.1/secret"]),
        lambda: Webhook("http://127.0.0.1/secret\r"),
        lambda: Webhook("http://me:secret@127.0.0.1/"),
        lambda: Webhook("http://127.0.0.1/", ["Bearer secret"]),
        lambda: Webhook("http://127.0.0.1/", ["Key: secret\r\nOther: 1"]),
    ],
)
def test_a_wrong_url_or_header_is_refused_at_once_and_not_quoted(make, capfd):
    with pytest.raises(HypersumError, match=r"--notify|--webhook") as refusal:
        make()
    assert "secret" not in str(refusal.value) + "".join(capfd.readouterr())


def test_a_warning_that_quotes_the_url_is_passed_on_without_its_words(monkeypatch):
    def refuse(service, *_, **__):
        service.logger.warning("Refused: %s, %s", service.password, service.fullpath)
        return False

    (channel,) = services(["json://me:pass%2Fword@127.0.0.1/secret"])
    monkeypatch.setattr(type(channel._apprise[0]), "send", refuse)
    with pytest.raises(Undelivered, match=r"\(JSON\) failed: Refused: \.\.\., /$"):
        channel.send(json.dumps(FINDING).encode())


def test_a_channel_that_hangs_holds_up_no_other_and_gets_its_findings_after_a_restart(tmp_path):
    def hang(_):
        ends.wait()
        raise Undelivered("it is down")

    def channel(key, send):
        return SimpleNamespace(key=key, retry_s=0, send=send)

    ends, quick, late = threading.Event(), [], []
    with closing(sqlite3.connect(tmp_path / "state", check_same_thread=False)) as db:
        db.executescript(
            follow.SCHEMA + "INSERT INTO findings VALUES ('a', x'30'), ('b', NULL);"
        )  # Of 0.9.0.
        with closing(Outbox(db, [channel("webhook", hang), channel("chat", quick.append)])) as outbox:
            with outbox.lock, db:
                outbox.put(b"1")
            try:
                outbox.send()
                wait_for(lambda: quick, "the other has it")
            finally:
                ends.set()
            assert outbox.troubles(None) == ["it is down"]
        with closing(Outbox(db, [channel("webhook", late.append), channel("chat", quick.append)])) as outbox:
            outbox.send()
            assert outbox.troubles(None) == []
    assert (quick, late) == ([b"1"], [b"0", b"1"])


def test_a_follower_waits_for_a_table_only_for_so_long(monkeypatch):
    clock, answers = iter(range(100)), iter(["newer", "whole", "newer", "newest"])
    monkeypatch.setattr(measured, "may_come", "whole".__ne__)
    monkeypatch.setattr(measured, "time", SimpleNamespace(monotonic=clock.__next__))
    source = SimpleNamespace(next_measured=lambda _: next(answers))
    assert [measured.with_table(source, "new", until_s) for until_s in (9, 4)] == ["whole", "newest"]
