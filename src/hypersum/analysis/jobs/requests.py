"""Every job that a node runs for a reader. A request comes from any reader, so it is validated."""

import struct
import threading
import time
from hashlib import sha256
from weakref import WeakValueDictionary

import msgspec
import zstandard

from hypersum.analysis.jobs.job import pack
from hypersum.analysis.jobs.scanning import Scans
from hypersum.analysis.jobs.summaries import Check, JoinSummaries
from hypersum.analysis.jobs.sweep import Sweep
from hypersum.analysis.jobs.teams import Fetch, Forget, ReadParts, Renew, ShareOut
from hypersum.analysis.kept.groups import Group, Merge, Rank
from hypersum.analysis.kept.jobs import Probe, ReadPieces
from hypersum.analysis.kept.keys import KeepKeys
from hypersum.analysis.kept.leaves import AddRange, Recount
from hypersum.analysis.kept.merging import SortSlice
from hypersum.analysis.kept.packets import Copy
from hypersum.analysis.kept.planning import Plan, ReadPlans
from hypersum.analysis.kept.shapes import AddBlock, AddTiles
from hypersum.analysis.kept.spans import MeasureSpan
from hypersum.analysis.shared.recent import Recent
from hypersum.errors import HypersumError
from hypersum.protocol.jobs import JobSite

Collectors = Group | Copy | KeepKeys | Recount
Request = (
    (Sweep | Scans | Check | JoinSummaries)
    | (ShareOut | Fetch | ReadParts | Forget | Renew)
    | (Plan | ReadPlans[Collectors] | Probe | ReadPieces[Collectors])
    | (Merge | Rank)
    | (SortSlice | MeasureSpan | AddBlock | AddTiles)
    | AddRange
)
_REQUESTS: msgspec.msgpack.Decoder[Request] = msgspec.msgpack.Decoder(Request)

REMEMBER_BYTES = 16 << 20
REMEMBER_CPU_S = 0.01

_answers = Recent[bytes, bytes](REMEMBER_BYTES)
_under_way: WeakValueDictionary[bytes, threading.Lock] = WeakValueDictionary()
_asking = threading.Lock()


def run_job(request: bytes, site: JobSite) -> bytes:
    """The `JobRunner` of every node."""
    try:
        job = _REQUESTS.decode(request)
        if isinstance(job, Sweep) and job.is_root and not job.is_small:
            site.stand_back()
        return (
            _shared(job, sha256(request).digest() + site.me.encode(), site)
            if job.is_shared
            else pack(job.perform(site))
        )
    except (
        msgspec.DecodeError,
        struct.error,
        zstandard.ZstdError,
        ValueError,
        IndexError,
        OverflowError,
    ) as error:
        raise HypersumError(
            f"a job is malformed, or of another release ({error}): install the nodes' version"
        ) from None


def _shared(job: Request, key: bytes, site: JobSite) -> bytes:
    """Tiles never change, and analysts ask much the same. So does a root that stands in for a slow one."""
    with _asking:
        same = _under_way.setdefault(key, threading.Lock())
    with same:  # Whoever asks the same meanwhile waits for this answer.
        if known := _answers.get(key):
            return known
        began_s = time.thread_time()
        reply = pack(job.perform(site))
        if time.thread_time() - began_s >= REMEMBER_CPU_S and len(reply) <= REMEMBER_BYTES // 32:
            _answers.put(key, reply, len(reply))
        return reply
