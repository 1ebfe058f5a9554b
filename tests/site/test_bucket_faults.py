"""A real S3 server, behind a relay that loses requests and replies."""

import random
import socket
import socketserver
import threading
from contextlib import contextmanager, suppress
from functools import partial

import pytest

from hypersum.archive import objects
from hypersum.archive.objects import ArchiveFailure, BucketObjects
from hypersum.archive.reading import Archive
from hypersum.client.cluster import Cluster
from hypersum.client.net.threads import meanwhile
from hypersum.errors import Unavailable
from hypersum.protocol import api
from hypersum.server import archived
from tests.client.commands import cells_of, run, wait_for
from tests.site.archives import Site, is_sound
from tests.site.programs import needs

pytestmark = [needs("minio"), pytest.mark.slow]
FROZEN = b"<Error><Code>InvalidObjectState</Code><Message>It is in cold storage</Message></Error>"


@pytest.fixture(scope="module")
def site(start_module_cluster):
    return Site(start_module_cluster)


@contextmanager
def relay(port, fault_of):
    """Yield its URL. `fault_of` gets each piece that a client sends, and may name a fault."""

    class Link(socketserver.BaseRequestHandler):
        fault = None

        def pass_replies(self, server):
            with suppress(OSError):
                while (data := server.recv(1 << 16)) and self.fault != "lose the reply":
                    self.request.sendall(data)
                self.request.shutdown(socket.SHUT_RDWR)

        def handle(self):
            with suppress(OSError), socket.create_connection(("127.0.0.1", port)) as server:
                threading.Thread(target=self.pass_replies, args=[server], daemon=True).start()
                while data := self.request.recv(1 << 16):
                    self.fault = self.fault or fault_of(data)
                    if self.fault == "refuse":
                        head = (
                            f"HTTP/1.1 403 No\r\nConnection: close\r\nContent-Length: {len(FROZEN)}\r\n\r\n"
                        )
                        self.request.sendall(head.encode() + FROZEN)
                    if self.fault in ("cut", "refuse"):
                        break
                    server.sendall(data * (self.fault != "go silent"))
                server.shutdown(socket.SHUT_RDWR)

    class Server(socketserver.ThreadingTCPServer):
        daemon_threads, request_queue_size = True, 128

    with Server(("127.0.0.1", 0), Link) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        try:
            yield f"http://127.0.0.1:{server.server_address[1]}"
        finally:
            server.shutdown()


@pytest.fixture
def faults(s3_port, s3_settings):
    """A list of functions as `relay` takes them."""
    rules = []
    with relay(s3_port, lambda data: next(filter(None, (rule(data) for rule in rules)), None)) as url:
        s3_settings.setenv("AWS_ENDPOINT_URL", url)
        yield rules


def test_an_emptied_object_is_mended_and_holds_up_no_other_day(site, faults):
    bad, good, url = "2026-09-01", "2026-09-02", "s3://traffic/short"
    cells = site.send(bad, 1)
    site.archive(bad, url)
    manifest = (archive := Archive(url)).version(archive.newest(bad)[0]).snapshot.manifest
    archive.objects._store.put(f"days/{manifest.ref.blob}", b"")
    site.send(good, 1)
    assert not any(one.error for one in site.outcomes(f"{bad}..{good}", url, check=True).values())
    assert cells_of(url, bad) == cells and is_sound(url, bad) and is_sound(url, good)


def test_an_object_that_is_refused_fails_its_day_and_a_bucket_that_is_fails_the_run(site, faults):
    bad, good, url = "2026-09-03", "2026-09-04", "s3://traffic/cold"
    site.send(bad, 1)
    site.archive(bad, url)
    site.send(good, 1)
    faults.append(lambda data: data.startswith(f"GET /traffic/cold/days/{bad}".encode()) and "refuse")
    outcomes = site.outcomes(f"{bad}..{good}", url, check=True)
    assert f"days/{bad}" in outcomes[bad].error and "cold storage" in outcomes[bad].error
    [entry] = (archive := Archive(url)).newest(good)
    assert is_sound(url, good) and not archive.objects.names("mended")
    faults.append(lambda _: "refuse")
    with pytest.raises(ArchiveFailure):
        archive.version(entry)


def test_keys_that_cannot_delete_archive_and_withdraw_a_day_all_the_same(site, faults):
    day, url = "2026-09-20", "s3://traffic/write-once"
    faults.append(lambda data: data.startswith((b"DELETE ", b"POST ")) and "refuse")
    for seed in 1, 2:
        site.send(day, seed)
        run("archive", day, "--to", url, "--store", site.store)
    assert len(Archive(url).announced()) == 2
    assert url not in run("delete", day, "--wrong", "--store", site.store).err
    assert Archive(url).is_withdrawn(day)
    cells = site.send(day, 3)
    assert not site.archive(day, url).warning and cells_of(url, day) == cells


@pytest.mark.parametrize("method", [b"GET", b"PUT"])
def test_a_request_that_gets_no_reply_is_made_again(faults, monkeypatch, method):
    monkeypatch.setattr(objects, "SILENT_S", 1)
    left, bucket = ["go silent"], BucketObjects(f"s3://traffic/{method.decode()}")
    faults.append(lambda data: data.startswith(method) and left and left.pop())
    bucket.create("note", b"text")
    assert bucket.read("note") == b"text" and not left


def test_a_day_expires_whole_and_comes_back_through_cut_connections_and_lost_replies(site, faults):
    def now_and_then(data):
        made.append(rng.choice(["cut", "lose the reply", *[None] * 12]))
        return made[-1]

    def insist(step):
        for _ in range(40):  # As cron would. Each run goes on from the last.
            with suppress(ArchiveFailure):
                return step(day, url)
        pytest.fail("no run ended")

    cells, url, rng, made = site.send(day := "2026-09-05", 1, 2), "s3://traffic/cut", random.Random(0), []
    faults.append(now_and_then)
    insist(site.expire)
    insist(site.take_back)
    assert len(set(made)) == 3 and cells_of(site.store, day) == cells
    faults.clear()
    assert is_sound(url, day) and not Archive(url).objects.names("mended")


@pytest.mark.parametrize("name", ["HTTP_PROXY", "ALL_PROXY", "AWS_PROXY_URL"])
def test_only_a_proxy_that_is_named_for_buckets_gets_their_requests(s3_port, s3_settings, name):
    seen = []
    with relay(s3_port, seen.append) as proxy:
        s3_settings.setenv(name, proxy)
        for host in "127.0.0.1", "localhost":
            s3_settings.setenv("AWS_ENDPOINT_URL", f"http://{host}:{s3_port}")
            assert BucketObjects("s3://traffic/proxy").names("none") == []
    assert bool(seen) == (name == "AWS_PROXY_URL")


def test_nodes_read_an_expired_day_through_faults_and_a_silent_bucket_stops_no_other(start_cluster, faults):
    old, new, url, rng = "2026-09-06", "2026-09-07", "s3://traffic/through", random.Random(0)
    site = Site(start_cluster)  # Its node has the bucket's keys.
    cells, later = site.send(old, 1, 2), site.send(new, 3)
    site.expire(old, url)
    made, ended = [], []
    faults.append(lambda _: made.append(rng.choice(["cut", "lose the reply", *[None] * 6])) or made[-1])
    while len(set(made)) < 3:
        assert cells_of(site.store, old) == cells
    faults[:] = [lambda _: "go silent"]
    with pytest.raises(Unavailable, match="can't read the archive"):
        Cluster(site.store).call(api.FindManifest(old), final_errors=(Unavailable,))  # The first reply.
    for _ in range(archived.THREADS):  # Each leaves one of the node's threads waiting.
        meanwhile(partial(Cluster(site.store, patience_s=1).manifest, old)).add_done_callback(ended.append)
    wait_for(lambda: len(ended) == archived.THREADS, "the readers give up")
    assert cells_of(site.store, new) == later and [one.day for one in site.client.days()] == [old, new]
    assert site.send(new, 4)


@pytest.mark.parametrize(("silent", "writes"), [(b"", 1), (b"PUT", 2)], ids=["all", "writes"])
def test_a_silent_bucket_gets_no_long_write_unless_it_answers_and_then_no_more(
    faults, monkeypatch, silent, writes
):
    for name, value in ("SILENT_S", 1), ("RETRY_S", 1), ("LONGEST_S", 2):
        monkeypatch.setattr(objects, name, value)
    bucket, made = BucketObjects("s3://traffic/silent"), []
    faults.append(lambda data: made.append(data[:3]) or (data.startswith(silent) and "go silent"))
    for key in "first", "second":
        with pytest.raises(ArchiveFailure):
            bucket.create(key, b"")
    assert made.count(b"PUT") == writes
