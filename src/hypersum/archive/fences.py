"""Makes releases up to 0.9.0 refuse a day that has verdicts, since they would give its largest life.

The only format that they check is a manifest's. So a *fence* is an entry which they take for the largest
life, and whose manifest has a newer format. Later releases pass over it. See journal/archive-lives.md.
"""

import msgspec

from hypersum.archive.entries import FENCE_ENDING, Entry, Verdict, cluster_of
from hypersum.plan import records
from hypersum.plan.day import Snapshot
from hypersum.plan.manifest import Part
from hypersum.plan.stored import Ref
from hypersum.protocol.api import Version

MANIFEST = records.encode(records.Versioned(7))
PACKETS = 10**18 - 1  # More than any day has, and not to be mistaken for a count.


def fence_for(verdict: Verdict) -> tuple[Entry, Version]:
    """Return a verdict's own fence, so that a rule which removes old objects removes both together.

    It is a life of the verdict's cluster, so that an address which names the cluster meets it too.
    """
    day, life = verdict.entry.day, cluster_of(verdict.entry.life) + FENCE_ENDING
    manifest = Part(Ref(f"{day}/fence.{verdict.number}", (), 0, len(MANIFEST)), records.digest(MANIFEST))
    version = Version(day, life, Snapshot(manifest, verdict.number, 0, PACKETS, 0.0), False, {})
    digest = records.digest(msgspec.json.encode(version)).hex()
    return Entry(day, life, verdict.number, 0, PACKETS, digest), version
