"""Every job that a node runs for a reader. A request comes from any reader, so it is validated."""

import struct

import msgspec
import zstandard

from hypersum.analysis.job import pack
from hypersum.analysis.kept.groups import Group, Merge, Rank
from hypersum.analysis.kept.jobs import Probe, ReadPieces
from hypersum.analysis.kept.keys import KeepKeys
from hypersum.analysis.kept.leaves import AddRange, Recount
from hypersum.analysis.kept.merging import SortSlice
from hypersum.analysis.kept.packets import Copy
from hypersum.analysis.kept.planning import Plan, ReadPlans
from hypersum.analysis.kept.shapes import AddBlock, AddTiles
from hypersum.analysis.kept.spans import MeasureSpan
from hypersum.analysis.scan import Check, JoinSummaries, Scans
from hypersum.analysis.sweep import Sweep
from hypersum.analysis.teams import Fetch, Forget, ShareOut
from hypersum.errors import HypersumError
from hypersum.protocol.jobs import JobSite

Collectors = Group | Copy | KeepKeys | Recount
Request = (
    (Sweep | Scans | Check | JoinSummaries)
    | (ShareOut | Fetch | Forget)
    | (Plan | ReadPlans[Collectors] | Probe | ReadPieces[Collectors])
    | (Merge | Rank)
    | (SortSlice | MeasureSpan | AddBlock | AddTiles)
    | AddRange
)
_REQUESTS: msgspec.msgpack.Decoder[Request] = msgspec.msgpack.Decoder(Request)


def run_job(request: bytes, site: JobSite) -> bytes:
    """The `JobRunner` of every node."""
    try:
        return pack(_REQUESTS.decode(request).perform(site))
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
