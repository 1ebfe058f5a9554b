"""The `hypersum` command with a bug planted in its nodes, to show that a run would notice it.

The first argument names the bug.
"""

import os
import sys
from pathlib import Path
from unittest.mock import patch


def late_calls_obeyed():
    return [patch("hypersum.control.decisions.Decisions.once", lambda _, call, handler: handler())]


def revocation_forgotten():
    async def nothing(*_):
        pass

    return [patch("hypersum.control.admin.Admin.revoke_token", nothing)]


def captures_expire_early():
    from hypersum.control.expiry import expired

    return [
        patch("hypersum.control.expiry.expired", lambda days, at_s, *rest: expired(days, at_s + 10, *rest))
    ]


def named_shard_swept():
    """Audits take a shard of some stripes for garbage, once. A repair hides that, so no answer is wrong."""
    from hypersum.control.audit import Audit
    from hypersum.control.holdings import Holdings

    add, days_keeping, doomed = Audit.add, Holdings.days_keeping, {}

    def careless(self, kept):
        nodes = self.unclaimed.get(blob := kept.blobs[-1])
        size = add(self, kept)
        if nodes and len(kept.stripe.sizes) > 1 and doomed.setdefault(blob, True):
            self.unclaimed[blob] = nodes
        return size

    def forgetful(self, blob):
        if doomed.get(blob):
            doomed[blob] = False
            return ()
        return days_keeping(self, blob)

    return [patch.object(Audit, "add", careless), patch.object(Holdings, "days_keeping", forgetful)]


def migration_drops_a_capture():
    from hypersum.control.migration import migrate_day

    return [patch("hypersum.control.migration.migrate_day", lambda *given: migrate_day(*given[:-1], 1))]


def mute_node_unnoticed():
    return [patch("hypersum.node.reach.SILENCE_S", 10**6)]


def shard_not_synced():
    from hypersum.store import durable

    def settle(file, temporary, path, *, alone=True):
        file.flush()
        if "captures" not in path.parts:
            os.fsync(file.fileno())
        temporary.replace(path)
        if alone:
            durable.sync_folder(path.parent)

    return [patch.object(durable, "settle", settle)]


def catalog_not_synced():
    from hypersum.store import sqlite_worker

    copy = Path(sys.argv[sys.argv.index("--config") + 1]).with_name(f"careless-{os.getpid()}.py")
    copy.write_text(Path(sqlite_worker.__file__).read_text().replace("= FULL", "= OFF"))
    return [patch.object(sqlite_worker, "__file__", str(copy))]


PLANTS = {
    plant.__name__.replace("_", "-"): plant
    for plant in (
        *(late_calls_obeyed, revocation_forgotten, captures_expire_early, named_shard_swept),
        *(migration_drops_a_capture, mute_node_unnoticed, shard_not_synced, catalog_not_synced),
    )
}

if __name__ == "__main__":
    os.environ["OPENBLAS_NUM_THREADS"] = "1"  # As `main` would, but the patches import numpy first.
    from hypersum.cli.main import main

    for change in PLANTS[sys.argv.pop(1)]():
        change.start()
    main()
