"""`tcpdump -w - | hypersum send -` keeps what it has read when it is stopped."""

import fcntl
import json
import os
import resource
import signal
import subprocess
import tempfile
import termios
import threading
from contextlib import contextmanager
from functools import partial
from itertools import islice
from pathlib import Path
from types import SimpleNamespace

import pytest

from hypersum.client.cluster import Cluster
from hypersum.protocol import api
from hypersum.tap import pipes, workers
from tests.client.commands import COMMAND, Traffic, cells_of, run, wait_for


@contextmanager
def send_that_has_read(data, cluster, *options):
    words = ["send", "-", "--tap", "east", "--json", "--store", cluster.client_file, *options]
    with subprocess.Popen(
        [*COMMAND, *words],
        bufsize=0,
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        stderr=subprocess.PIPE,
        preexec_fn=lambda: [
            signal.signal(number, signal.SIG_DFL) for number in (signal.SIGINT, signal.SIGHUP)
        ],
    ) as process:
        try:
            process.stdin.write(data)
            wait_for(lambda: not any(fcntl.ioctl(process.stdin, termios.FIONREAD, bytes(4))), "the reading")
            yield process
        finally:
            process.kill()


@pytest.mark.parametrize("number", [signal.SIGINT, signal.SIGTERM, signal.SIGHUP])
@pytest.mark.parametrize("writer_ends", [False, True])
def test_a_stopped_pipe_is_acknowledged_and_signs_nothing_off(cluster, past_day, number, writer_ends):
    traffic = Traffic(past_day)
    with send_that_has_read(traffic.pcap(200), cluster, "--done", past_day) as process:
        process.send_signal(number)
        assert b"stopping" in process.stderr.readline()
        if writer_ends:  # It writes out its buffer first.
            process.stdin.write(traffic.pcap()[len(traffic.pcap(200)) :])
            process.stdin.close()
        assert process.wait(60) == 128 + number
        packets = json.loads(process.stdout.read())["packets"]
    with Cluster(cluster.client_file) as link:
        status = link.call(api.GetDay(past_day))
    assert packets == status.packets == (300 if writer_ends else 200) and not status.signed_off


def test_a_pipe_that_is_not_acknowledged_is_left_in_a_file(fakes, cluster, past_day, tmp_path, monkeypatch):
    (folder := tmp_path / "temporary").mkdir()
    monkeypatch.setenv("TMPDIR", str(folder))
    fakes.client_file = fakes.client_file(fakes.dead_address())
    data = Traffic(past_day, 30_000).pcap()
    for store, status in (cluster, 0), (fakes, 1):
        with send_that_has_read(data, store, *["--timeout", "2"] * status) as process:
            process.stdin.close()
            assert process.wait(60) == status
            said = process.stderr.read().decode()
    [kept] = folder.iterdir()
    assert kept.read_bytes() == data and f"kept in {kept}" in said


def test_a_later_signal_ends_it_even_if_the_cluster_does_not_answer(fakes):
    fakes.client_file = fakes.client_file(fakes.dead_address())
    with send_that_has_read(Traffic("2027-01-04").pcap(), fakes) as process:
        wait_for(lambda: process.terminate() or process.poll(), "its end")
        assert process.returncode == -signal.SIGTERM


def test_an_open_pipe_is_said_once_to_be_unsafe_and_a_busy_writer_is_cut_off(monkeypatch):
    for name, value in {"WARN_S": 0, "GRACE_S": 0, "LAST_BYTES": 30}.items():
        monkeypatch.setattr(pipes, name, value)
    reading, writing = os.pipe()
    reader, notes, count = pipes.Pipes(), [], 0
    with open(reading, "rb", 0) as pipe, open(writing, "wb", 0) as feed:  # noqa: PTH123
        feed.write(bytes(10))
        for count, _ in enumerate(reader.chunks(pipe, notes.append), 1):
            feed.write(bytes(10))
            reader.stopped_by = signal.SIGTERM if count >= 5 else 0
    assert count == 7 and sum("is safe yet" in note and "--watch" in note for note in notes) == 1


@pytest.mark.parametrize("is_up", [True, False])
def test_a_pipe_that_outgrows_its_room_is_counted_or_kept_as_far_as_it_was_read(
    fakes, cluster, past_day, tmp_path, monkeypatch, is_up
):
    (folder := tmp_path / "temporary").mkdir()
    monkeypatch.setenv("TMPDIR", str(folder))
    traffic = Traffic(past_day, 40_000)
    room = len(traffic.pcap(20_000))
    store = [cluster.client_file] if is_up else [fakes.client_file(fakes.dead_address()), "--timeout", 2]
    words = "send", "-", "--tap", "east", *["--done", past_day] * is_up, "--store", *store
    limit = partial(resource.setrlimit, resource.RLIMIT_FSIZE, (room, room))
    done = run(*words, code=1, stdin=traffic.pcap(), preexec_fn=limit)
    assert [kept.read_bytes() for kept in folder.iterdir()] == [traffic.pcap(20_000)] * (not is_up)
    if is_up:
        with Cluster(cluster.client_file) as link:
            status = link.publish(past_day)
        assert 20_000 <= status.packets < 40_000 and not status.signed_off and str(folder) in done.err
        assert cells_of(cluster.client_file, past_day) == traffic.cells(status.packets)


def test_a_signal_that_reaches_a_working_thread_is_acted_on():
    """Only the main thread runs a handler, and such a signal doesn't end its wait."""

    def attempt(_):
        handled.wait(0.3)  # So that the main thread is waiting.
        signal.pthread_kill(threading.get_ident(), signal.SIGUSR1)
        return handled.wait(60)

    handled = threading.Event()
    usual = signal.signal(signal.SIGUSR1, lambda *_: handled.set())
    try:
        assert list(workers.each(attempt, [0], 1)) == [True]
    finally:
        signal.signal(signal.SIGUSR1, usual)


def test_a_steady_writer_is_not_waited_for_once_its_time_is_up(monkeypatch):
    class Poll:
        """The writer's next packet always comes during a wait."""

        def register(self, *_):
            pass

        def poll(self, wait_ms):
            return wait_ms and feed.write(bytes(10))

    monkeypatch.setattr(pipes, "GRACE_S", 0)
    monkeypatch.setattr(pipes, "select", SimpleNamespace(poll=Poll, POLLIN=0))
    (reading, writing), reader = os.pipe(), pipes.Pipes()
    reader.stopped_by = signal.SIGTERM
    with open(reading, "rb", 0) as pipe, open(writing, "wb", 0) as feed:  # noqa: PTH123
        assert len(list(islice(reader.chunks(pipe, print), 100))) == 1


def test_what_has_left_a_pipe_is_in_its_file_before_a_second_signal_acts(tmp_path, monkeypatch):
    monkeypatch.setattr(tempfile, "tempdir", str(tmp_path))
    (reading, writing), reader = os.pipe(), pipes.Pipes()
    with open(reading, "rb", 0) as pipe, open(writing, "wb", 0) as feed:  # noqa: PTH123
        body = reader.body(Path("-"), pipe, print)
        with body.spool() as spool:
            feed.write(b"first")
            next(chunks := iter(body.chunks()))  # The upload has yet to be given this.
            assert spool.path.read_bytes() == b"first"
            reader.halt()
            feed.write(b"second")
            assert (list(chunks), pipe.read(100)) == ([], b"second")


def test_an_upload_that_has_given_up_takes_no_more_from_its_pipe():
    reading, writing = os.pipe()
    with open(reading, "rb", 0) as pipe, open(writing, "wb", 0) as feed:  # noqa: PTH123
        body = pipes.Pipes().body(Path("-"), pipe, print)
        with body.spool():
            chunks = iter(body.chunks())
        feed.write(b"late")
        assert next(chunks, None) is None and pipe.read(100) == b"late"
