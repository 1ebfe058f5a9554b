"""`send`, `publish` and `curl` against real nodes."""

import json
import os
import pty
import shutil
import signal
import subprocess
import threading
from contextlib import suppress

import pytest

from hypersum.client.cluster import Cluster
from hypersum.client.upload.bodies import Body
from hypersum.client.upload.exchange import Exchange
from hypersum.errors import NotFound, Unavailable
from hypersum.periods import parse_day
from hypersum.protocol import api
from hypersum.tap import sending
from tests.client.commands import COMMAND, Traffic, cells_of, json_lines, run, wait_for, write
from tests.cluster.plain import settled


@pytest.fixture
def client(cluster, monkeypatch):
    monkeypatch.setenv("HYPERSUM_STORE", str(cluster.client_file))
    with Cluster(cluster.client_file) as client:
        yield client


@pytest.mark.parametrize("removes", [False, True])
def test_send_imports_no_large_library(client, day, tmp_path, removes):
    """Its start-up is part of every close, and NumPy alone would add half to it."""
    path = write(tmp_path / "east/a.pcap", Traffic(day).pcap())
    options = ["--done", "2020-01-01", *["--remove-sent"] * removes]
    lines = run("send", path, *options, env=os.environ | {"PYTHONPROFILEIMPORTTIME": "1"}).err.splitlines()
    imported = {line.rpartition("|")[2].strip() for line in lines}
    assert "ssl" in imported
    assert not imported & {"numpy", "asyncio", "aiohttp", "cryptography", "pyarrow", "rich"}
    assert removes or not imported & {"sqlite3", "hypersum.capture.compression"}


def test_send_prints_a_line_for_each_file_and_a_resend_gets_the_first_receipt(client, day, tmp_path):
    path = write(tmp_path / "east/a.pcap", Traffic(day).pcap()[:-1])
    (first,), (second,) = (json_lines(run("send", path, "--json")) for _ in range(2))
    expected = {"file": str(path), "packets": 299, "windows": 1, "duplicate": False, "cut_short": True}
    assert first | expected == first
    assert (second["receipt"], second["duplicate"]) == (first["receipt"], True)
    assert [(receipt.tap, receipt.name) for receipt in client.receipts(day)] == [("east", "a.pcap")]
    assert client.capture(client.receipts(day)[0]).read() == path.read_bytes()
    assert "version 1" in run("publish", day).out
    assert json_lines(run("rebuild", day, "--json"))[0]["version"] == 2
    assert cells_of(os.environ["HYPERSUM_STORE"], day) == Traffic(day).cells(299)


def test_only_acknowledged_closed_files_go_and_only_faultless_taps_sign_off(client, past_day, tmp_path):
    for seed, name in enumerate(["east/a.pcap", "north/open.pcap", "west/a.pcap"]):
        write(tmp_path / name, Traffic(past_day, seed=seed).pcap())
    write(tmp_path / "west/bad.pcap", Traffic(past_day, seed=9).corrupt())
    with (tmp_path / "north/open.pcap").open("ab"):
        done = run("send", tmp_path, "--remove-sent", "--done", past_day, code=1)
    assert sorted(path.name for path in tmp_path.rglob("*.pcap")) == ["bad.pcap", "open.pcap"]
    assert f"{tmp_path}/west/bad.pcap: offset" in done.err
    assert client.call(api.GetDay(past_day)).signed_off == ("east",)


def test_done_can_be_given_for_several_days(client):
    run("send", "--tap", "quiet", "--done", "2020-03-01", "--done", "2020-03-02")
    assert [client.call(api.GetDay(f"2020-03-0{n}")).signed_off for n in (1, 2)] == [("quiet",)] * 2


def test_a_lost_acknowledgement_counts_once(client, day, monkeypatch):
    lost, run_exchange = [], Exchange.run

    def lose_the_first(self, method, path, *rest):
        reply = run_exchange(self, method, path, *rest)
        if path.endswith("end-upload"):
            lost.append(reply)
            if len(lost) == 1:
                raise Unavailable("lost")
        return reply

    monkeypatch.setattr(Exchange, "run", lose_the_first)
    assert client.upload("east", "a", Traffic(day).pcap()).packets == 300 and len(lost) == 2
    assert client.publish(day).packets == 300


@pytest.mark.parametrize("chunked", [False, True])
def test_an_upload_cut_in_transit_counts_nothing(client, past_day, chunked):
    traffic = Traffic(past_day, 20_000)

    def cut_between_records():
        yield traffic.pcap(15_000)
        raise InterruptedError

    with pytest.raises(InterruptedError):
        client.upload("cut", "a", Body(cut_between_records, None if chunked else len(traffic.pcap())))
    client.call(api.SignOff("cut", past_day))  # It waits for the tap's uploads to end.
    assert client.receipts(past_day) == []


@pytest.mark.skipif(not shutil.which("curl"), reason="curl is not installed")
def test_curl_uploads_a_file_and_a_pipe(cluster, client, day, tmp_path):
    def curl(source, name, **options):
        url = f"https://{cluster.nodes[2].address}/v1/captures/east/{name}"
        words = [
            "curl",
            "-sS",
            "--fail-with-body",
            "--noproxy",
            "*",
            "--cacert",
            cluster.directory / "ca.pem",
        ]
        words += ["--oauth2-bearer", client.config.token, "-T", source, url]

        def once():
            done = subprocess.run(words, capture_output=True, timeout=60, **options)
            return json.loads(done.stdout).get("status"), done

        return settled(once)[1]

    first, second = Traffic(day, 30_000), Traffic(day, seed=1)
    assert curl(write(tmp_path / "a.pcap", first.pcap()), "").returncode == 0
    assert curl("-", "b.pcap", input=second.pcap()).returncode == 0
    refusal = curl("-", "c.pcap", input=first.corrupt())
    assert refusal.returncode == 22 and b"c.pcap: offset" in refusal.stdout
    client.publish(day)
    assert cells_of(cluster.client_file, day) == first.cells() + second.cells()


def test_the_progress_bar_goes_to_a_terminal_and_json_to_the_pipe(client, day, tmp_path):
    path = write(tmp_path / "east/[red]a.pcap", Traffic(day).pcap())
    ours, theirs = pty.openpty()
    environment = os.environ | {"TERM": "xterm"}
    sent = subprocess.Popen(
        [*COMMAND, "send", path, "--json"], stdout=subprocess.PIPE, stderr=theirs, env=environment
    )
    os.close(theirs)
    screen = b""
    with suppress(OSError), os.fdopen(ours, "rb", buffering=0) as terminal:
        while chunk := terminal.read(4096):
            screen += chunk
    assert sent.communicate()[0].startswith(b'{"file"')
    assert b" kB" in screen and b"[red]a.pcap" in screen


@pytest.mark.usefixtures("today")
def test_a_day_is_published_when_every_listed_tap_has_signed_off(start_cluster, tmp_path, monkeypatch):
    monkeypatch.setenv("HYPERSUM_STORE", str(store := start_cluster(1).client_file))
    client, day = Cluster(store), parse_day("today")
    run("tap", "add", "east", "quiet", "dead")
    run("send", write(tmp_path / "east/a.pcap", Traffic(day).pcap()), "--done", day)
    run("send", "--tap", "quiet", "--done", day)
    status = client.call(api.GetDay(day))
    assert (status.requested, status.version, status.unsigned_taps) == (False, 0, ("dead",))
    run("tap", "retire", "dead")
    wait_for(client.days, "publication")
    assert cells_of(store, day) == Traffic(day).cells()


def test_a_dead_tap_delays_a_day_only_until_its_publish_by_time(start_cluster, day):
    overdue, not_due = "2020-02-02", day
    client = Cluster(start_cluster(1, publish_after_s=1).client_file)
    client.call(api.SetTap("dead", listed=True))
    for sent in (not_due, overdue):
        client.upload("east", "a", Traffic(sent).pcap())
    assert [info.day for info in wait_for(client.days, "publication")] == [overdue]
    assert client.manifest(overdue).unsigned_taps == ("dead",)
    assert not client.call(api.GetDay(not_due)).requested


def test_a_capture_is_remembered_after_it_has_expired(start_cluster, tmp_path):
    day, store = "2020-02-02", start_cluster(3, keep_captures_s=0, audit_every_s=0.5).client_file
    client, traffic = Cluster(store), Traffic(day)
    first = client.upload("east", "a", traffic.pcap(200))
    client.publish(day)
    wait_for(lambda: not client.receipts(day)[0].stored, "expiry")
    with pytest.raises(NotFound, match="no longer kept"):
        client.capture(client.receipts(day)[0])
    again = client.upload("east", "renamed", traffic.pcap(200))
    assert (again.receipt, again.duplicate) == (first.receipt, True)
    shorter = run("send", write(tmp_path / "east/short.pcap", traffic.pcap(150)), "--store", store, code=1)
    assert "no longer kept" in shorter.err
    assert client.upload("east", "longer", traffic.pcap()).new_packets == 100
    client.publish(day)
    assert cells_of(store, day) == traffic.cells()


def test_ctrl_c_ends_a_send_that_is_waiting_for_its_pipe(client, past_day):
    words = [*COMMAND, "send", "-", "--tap", "piped"]
    with subprocess.Popen(words, stdin=subprocess.PIPE, stderr=subprocess.PIPE) as sender:
        sender.stdin.write(Traffic(past_day, 20_000).pcap())
        sender.stdin.flush()
        sender.send_signal(signal.SIGINT)
        assert sender.wait(30) == 130 and b"Traceback" not in sender.stderr.read()
    client.call(api.SignOff("piped", past_day))
    assert [receipt.packets for receipt in client.receipts(past_day)] == [20_000]


def test_files_that_wait_for_a_lease_share_one_wait_for_a_cluster_that_is_down(fakes, tmp_path, monkeypatch):
    paths = [write(tmp_path / f"east/{number}.pcap", bytes(2**20)) for number in range(4)]
    cluster, asked, waiting = fakes.client(fakes.dead_address(), patience_s=0.2), [], []
    call, lock = cluster.call, threading.Lock()

    class Leasing:
        release = lock.release

        def acquire(self, timeout):
            waiting.append(1)
            return lock.acquire(timeout=timeout)

    def call_once_all_wait(request, **options):
        wait_for(lambda: len(waiting) == len(paths), "every file's turn")
        asked.append(request)
        return call(request, **options)

    monkeypatch.setattr(cluster, "call", call_once_all_wait)
    monkeypatch.setattr(cluster._transport, "leasing", Leasing())
    with pytest.raises(Unavailable, match=r"4 of 4 files not acknowledged.*no node answered"):
        sending.send(sending.Sender(cluster), paths)
    assert len(asked) == 1


@pytest.mark.parametrize(("timeout", "code"), [("inf", 0), ("9999999999", 0), ("nan", 2)])
def test_any_timeout_is_taken_or_refused_in_a_line(client, day, tmp_path, timeout, code):
    run("send", write(tmp_path / "east/a.pcap", Traffic(day).pcap()), "--timeout", timeout, code=code)


def test_a_closed_standard_input_is_refused_and_a_closed_output_stops_nothing(client, day, tmp_path):
    assert (
        "Bad file descriptor" in run("send", "-", "--tap", "east", code=1, preexec_fn=lambda: os.close(0)).err
    )
    run("send", write(tmp_path / "east/a.pcap", Traffic(day).pcap()), preexec_fn=lambda: os.close(1))
    assert client.call(api.GetDay(day)).packets == 300
