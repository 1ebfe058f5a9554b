"""Forked children and threads that share an open store each get their own answer."""

import subprocess
import sys
import threading
from pathlib import Path

import pytest

from hypersum.analysis.reader.store import open_source
from hypersum.analysis.shared import addresses
from hypersum.build import build
from tests.analysis.stores import publish, write_captures
from tests.client.commands import run
from tests.exports.samples import DAY

TRAFFIC = {(DAY, 1): {(f"10.0.0.{n}", "10.0.0.1"): 100 + n for n in range(1, 41)}}
SCRIPT = f"""
import multiprocessing, sys
from concurrent.futures import ThreadPoolExecutor
import hypersum
from hypersum.analysis.reader import folder_workers

folder_workers.START_S = folder_workers.HANDOVER_S = 0  # So that a small folder starts workers too.
day = hypersum.open(sys.argv[1]).day("{DAY}")

def ask(n):
    return (day[f"10.0.0.{{n}}", :] * 1).sum()

def multiply(_):
    return (day @ day).nnz

numbers = list(range(1, 41)) * 3
right = [100 + n for n in numbers]
with ThreadPoolExecutor(4) as threads:
    assert list(threads.map(ask, numbers)) == right and multiply(0) == 40
    with multiprocessing.get_context("fork").Pool(3) as pool:
        assert pool.map(ask, numbers, 1) == right
        assert pool.map(multiply, range(3)) == [40] * 3
    assert list(threads.map(ask, numbers)) == right
"""


def store_of(kind, tmp_path, start_cluster):
    if kind == "folder":
        return publish(tmp_path, TRAFFIC, tile_cells=10)
    with open_source(store := start_cluster(1, tile_cells=10).client_file) as cluster:
        for path in write_captures(tmp_path, TRAFFIC).glob("tap/*"):
            cluster.upload("tap", path.name, path)
        cluster.publish(DAY)
    return store


@pytest.mark.parametrize("kind", ["folder", "cluster"])
def test_children_of_a_pool_get_their_own_answers(kind, tmp_path, start_cluster):
    store = store_of(kind, tmp_path, start_cluster)
    subprocess.run([sys.executable, "-c", SCRIPT, store], check=True, timeout=300)


def test_a_thread_that_is_working_out_a_property_holds_no_lock(monkeypatch):
    """A child that was forked meanwhile would wait for it for ever."""
    inside, release, ends = threading.Event(), threading.Event(), addresses._ends

    def slow(*arguments):
        if threading.current_thread() is first:
            inside.set()
            release.wait(60)
        return ends(*arguments)

    one, other = (addresses.Addresses.parse([text]) for text in ("10.0.0.1", "10.0.0.2"))
    monkeypatch.setattr(addresses, "_ends", slow)
    (first := threading.Thread(target=one.ends, args=[4])).start()
    assert inside.wait(60)
    assert other.ends(4)[0].tolist() == [[0x0A000002]] and first.is_alive()
    release.set()


SPILL_SCRIPT = """
import os
from hypersum.analysis.reader import spill

spill.HELD_BYTES = 4
shared = spill.Spill()
before = {text: shared.put(text) for text in (b"held", b"on disk")}
(ready, tell), (done, answer) = os.pipe(), os.pipe()
if not (pid := os.fork()):
    own = shared.put(b"child's")
    os.write(answer, b".")
    os.read(ready, 1)
    wanted = before | {b"child's": own}
    os._exit(any(shared.read(ref.offset, ref.size) != text for text, ref in wanted.items()))
os.read(done, 1)
shared.clear()
own = shared.put(b"the parent's, which is longer than all the rest")
os.write(tell, b".")
assert os.waitpid(pid, 0)[1] == 0 and shared.read(own.offset, 12) == b"the parent's"
"""
TAP_SCRIPT = f"""
import multiprocessing, os, sys, threading
import hypersum
from hypersum.analysis.reader import spill
from hypersum.analysis.kept import leaves

spill.HELD_BYTES = 0
day, parent = hypersum.open(sys.argv[1]).day("{DAY}").tap("tap"), os.getpid()
inside, release, run = threading.Event(), threading.Event(), leaves.AddRange.run

def slow(job, site):
    if os.getpid() == parent:
        inside.set()
        release.wait()
    return run(job, site)

def cells(hour):
    return list(day.hour(hour).to_dict())

cells(0)
leaves.AddRange.run = slow
(thread := threading.Thread(target=cells, args=[1], daemon=True)).start()
inside.wait()
hours = [*range(24)] * 2
try:
    with multiprocessing.get_context("fork").Pool(3) as pool:
        pool.map_async(cells, hours, 1).get(120)
    sys.exit("a child answered")
except hypersum.HypersumError as error:
    assert "forked while another thread" in str(error)
finally:
    release.set()
thread.join()
with multiprocessing.get_context("fork").Pool(3) as pool:
    assert pool.map_async(cells, hours, 1).get(120) == [[(f"10.0.0.{{h}}", "10.9.9.9")] for h in hours]
"""


def test_a_child_s_temporary_tiles_are_its_own():
    subprocess.run([sys.executable, "-c", SPILL_SCRIPT], check=True, timeout=300)


def test_children_get_a_tap_s_own_hours_once_a_thread_has_added_one_up(tmp_path):
    traffic = {(DAY, hour): {(f"10.0.0.{hour}", "10.9.9.9"): 1} for hour in range(24)}
    build([write_captures(tmp_path / "in", traffic)], store := tmp_path / "store", jobs=2, packets_only=True)
    subprocess.run([sys.executable, "-c", TAP_SCRIPT, store], check=True, timeout=300)


MEANWHILE_SCRIPT = f"""
import importlib.machinery, os, sqlite3, ssl, sys, threading
import hypersum

parent, inside, release, what = os.getpid(), threading.Event(), threading.Event(), sys.argv[2]

def stay():
    if os.getpid() == parent and not inside.is_set():
        inside.set()
        release.wait()

opened = []

def ask():
    opened.append(day := hypersum.open(sys.argv[1]).day("{DAY}"))
    assert day.to_arrow().num_rows == hypersum.read(Table(day)).nnz == 40

class Table:
    def __init__(self, day):
        self.day = day

    def __arrow_c_stream__(self, requested_schema=None):
        if what == "source":
            stay()
        return self.day.to_arrow().__arrow_c_stream__()

class Finder:
    def find_spec(self, name, path, target=None):
        if spec := name == what and importlib.machinery.PathFinder.find_spec(name, path):
            run = spec.loader.exec_module
            spec.loader.exec_module = lambda module: (stay(), run(module))
            return spec

for module, name in (sqlite3, "connect"), (ssl.SSLSocket, "do_handshake"):
    if name == what:
        setattr(module, name, lambda *a, real=getattr(module, name), **k: (stay(), real(*a, **k))[1])
sys.meta_path.insert(0, Finder())
threading.Thread(target=ask, daemon=True).start()
assert inside.wait(120)
"""
UNHINDERED_SCRIPT = f"""{MEANWHILE_SCRIPT}
if not (pid := os.fork()):
    os._exit(0)
assert os.waitpid(pid, 0)[1] == 0
ask()
os._exit(0)
"""
REFUSING_SCRIPT = f"""{MEANWHILE_SCRIPT}
import signal
if not (pid := os.fork()):
    signal.alarm(60)
    for call in ask, lambda: hypersum.read([]), *(lambda day=day: day.to_arrow() for day in opened):
        try:
            call()
        except hypersum.HypersumError as error:
            assert "forked while another thread" in str(error)
        else:
            os._exit(1)
    os._exit(0)
os._exit(os.waitpid(pid, 0)[1] != 0)
"""


@pytest.mark.parametrize("call", ["connect", "do_handshake", "source"])
def test_a_thread_that_waits_holds_up_neither_other_threads_nor_a_fork(tmp_path, start_cluster, call):
    store = store_of("cluster" if call == "do_handshake" else "folder", tmp_path, start_cluster)
    subprocess.run([sys.executable, "-c", UNHINDERED_SCRIPT, store, call], check=True, timeout=120)


SCANNING_SCRIPT = f"""
import os, signal, sys, threading
import hypersum
from hypersum.analysis.jobs import scanning

parent, inside, reduce = os.getpid(), threading.Event(), scanning.summarize_sum

def slow(*arguments, **options):
    if os.getpid() == parent:
        inside.set()
        threading.Event().wait()
    return reduce(*arguments, **options)

def ask():
    return hypersum.open(sys.argv[1]).day("{DAY}")["10.0.0.7", :].sum()

assert ask() == 107
scanning.summarize_sum = slow
threading.Thread(target=ask, daemon=True).start()
assert inside.wait(120)
if not (pid := os.fork()):
    signal.alarm(60)
    try:
        ask()
    except hypersum.HypersumError as error:
        os._exit("forked while another thread" not in str(error))
    os._exit(1)
os._exit(os.waitpid(pid, 0)[1] != 0)
"""


def test_a_child_raises_if_a_thread_held_a_scan_s_cells(tmp_path):
    command = [sys.executable, "-c", SCANNING_SCRIPT, publish(tmp_path, TRAFFIC)]
    subprocess.run(command, check=True, timeout=300)


QUESTIONS_SCRIPT = f"""
import sys
import hypersum

store = hypersum.open(sys.argv[1])
loaded = set(sys.modules)
day = store.day("{DAY}")
assert store.days() and day.nnz == len(day.to_dict()) == len(day.T.column_keys()) == 40
assert day["10.0.0.7", :].sum() == 107 and (day + day.hour(1)).rollup(24).sum() == 2 * day.sum()
day.sum(axis=1).top(), day.stats(), day.distributions(), day.host("10.0.0.1"), day.hunt()
assert set(sys.modules) == loaded, set(sys.modules) - loaded
"""


@pytest.mark.parametrize("kind", ["folder", "cluster"])
def test_ordinary_questions_to_an_open_store_import_nothing(kind, tmp_path, start_cluster):
    """A child that was forked during such an import would wait for it for ever."""
    store = store_of(kind, tmp_path, start_cluster)
    subprocess.run([sys.executable, "-c", QUESTIONS_SCRIPT, store], check=True, timeout=300)


@pytest.mark.parametrize("call", ["pyarrow", "connect", "do_handshake"])
def test_a_child_that_is_forked_during_a_call_raises_and_does_not_hang(tmp_path, start_cluster, call):
    store = store_of("cluster" if call == "do_handshake" else "folder", tmp_path, start_cluster)
    subprocess.run([sys.executable, "-c", REFUSING_SCRIPT, store, call], check=True, timeout=300)


PIPE_SCRIPT = f"""
import os, subprocess, sys, threading
import hypersum

store, inside, release = hypersum.open(sys.argv[1]), threading.Event(), threading.Event()

def held(real):
    return lambda *arguments, **options: (inside.set(), release.wait(), real(*arguments, **options))[2]

def ask():
    answers.append(store.day("{DAY}")["10.0.0.7", :].sum())

answers, subprocess._fork_exec, os.posix_spawn = [], held(subprocess._fork_exec), held(os.posix_spawn)
store._source._here.acquire()  # As when scans queue, so that a worker is started.
(thread := threading.Thread(target=ask)).start()
assert inside.wait(120)
done, end = os.pipe()
if not (pid := os.fork()):
    os.close(end)
    os.read(done, 1)
    os._exit(0)
release.set()
thread.join(60)
has_waited = thread.is_alive()
os.close(end)
thread.join()
assert os.waitpid(pid, 0)[1] == 0 and answers == [107]
print("waited" * has_waited)
"""


def test_a_thread_that_starts_a_worker_does_not_wait_for_a_child_that_is_forked_meanwhile(tmp_path):
    command = [sys.executable, "-c", PIPE_SCRIPT, publish(tmp_path, TRAFFIC)]
    assert b"waited" not in subprocess.check_output(command, timeout=300)


STARTING_SCRIPT = f"""
import sys, threading
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace
from contextlib import nullcontext
from pathlib import Path
import hypersum, suitesparse_graphblas
from tests.faults.analysts import Analysts

def initialize(real=suitesparse_graphblas.initialize, **options):
    starts.append(options)
    again.set() if len(starts) > 1 else again.wait(1)
    real(**options)

starts, again, suitesparse_graphblas.initialize = [], threading.Event(), initialize
day, export = hypersum.open(sys.argv[1]).day("{DAY}"), Path(sys.argv[2])
analyst = SimpleNamespace(file=lambda *_: nullcontext(export), with_rest=lambda _, cells: len(list(cells)))
ways_in = [
    lambda: (day @ day).nnz,
    lambda: day.to_graphblas().nvals,
    lambda: day.sum(axis=1).to_graphblas().nvals,
    lambda: hypersum.read(export).nnz,
    lambda: Analysts.grb(analyst),  # The fault tests' readers are threads too.
] * 2
with ThreadPoolExecutor(len(ways_in)) as threads:
    assert set(threads.map(lambda way: way(), ways_in)) == {{40}} and len(starts) == 1
"""


def test_threads_start_graphblas_once(tmp_path):
    pytest.importorskip("graphblas")
    run("export", DAY, "--out", tmp_path / "day.grb", "--store", store := publish(tmp_path, TRAFFIC))
    command = [sys.executable, "-c", STARTING_SCRIPT, store, tmp_path / "day.grb"]
    subprocess.run(command, cwd=Path(__file__).parents[2], check=True, timeout=300)


ENDING_SCRIPT = """
import ctypes, os, sys, threading
from hypersum.analysis.reader.store import open_source

cluster, libc, key = open_source(sys.argv[1]), ctypes.CDLL(None), ctypes.c_uint()
libc.pthread_key_create(ctypes.byref(key), libc.usleep)  # As OpenSSL does, it tidies up at a thread's end.

def ask():
    cluster._transport.connect(cluster.config.addresses[0], 60).close()
    results.append(libc.pthread_setspecific(key, ctypes.c_void_p(500_000)))

results = []
(thread := threading.Thread(target=ask)).start()
thread.join()
if not (pid := os.fork()):
    os._exit(0)
assert results == [0] and not os.path.exists(f"/proc/self/task/{thread.native_id}")
"""


def test_a_fork_waits_for_the_end_of_a_thread_that_has_used_tls(start_cluster):
    subprocess.run(
        [sys.executable, "-c", ENDING_SCRIPT, start_cluster(1).client_file], check=True, timeout=300
    )
