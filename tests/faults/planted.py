"""The `hypersum` command with a bug planted in its nodes, to show that a run would notice it.

The first argument names the bug.
"""

import os
import sys
import threading
from pathlib import Path
from unittest.mock import patch


def late_calls_obeyed():
    return [patch("hypersum.control.state.call_outcomes.Decisions.once", lambda _, call, handler: handler())]


def revocation_forgotten():
    async def nothing(*_):
        pass

    return [patch("hypersum.control.calls.admin.Admin.revoke_token", nothing)]


def captures_expire_early():
    from hypersum.control.upkeep.expiry import expired

    def early(days, before_s, *rest, **named):
        return expired(days, before_s + 10, *rest, **named)

    return [patch("hypersum.control.upkeep.expiry.expired", early)]


def named_shard_swept():
    """A shard of each stripe is deleted once, after a while. A repair hides that, so no answer is wrong."""
    from hypersum.store import durable

    settle, seen = durable.settle, set()

    def doomed(file, temporary, path, **named):
        settle(file, temporary, path, **named)
        if ".stripe-0-5-" in path.name and path not in seen:
            seen.add(path)
            threading.Timer(5, path.unlink, [True]).start()

    return [patch.object(durable, "settle", doomed)]


def migration_drops_a_capture():
    from hypersum.format1.migration import migrate_day

    return [patch("hypersum.format1.migration.migrate_day", lambda *given: migrate_day(*given[:-1], 1))]


def deaf_coordinator_kept():
    """No control node agrees that a coordinator which can't be called should be replaced."""

    async def never(*_):
        return False

    return [patch("hypersum.node.reach.on_canvass", never)]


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


def retraction_ignored():
    return [patch("hypersum.work.retracting.without", lambda ledger, _: ledger)]


PLANTS = {
    plant.__name__.replace("_", "-"): plant
    for plant in (
        *(late_calls_obeyed, revocation_forgotten, captures_expire_early, named_shard_swept),
        *(migration_drops_a_capture, deaf_coordinator_kept, shard_not_synced, catalog_not_synced),
        retraction_ignored,
    )
}

if __name__ == "__main__":
    os.environ["OPENBLAS_NUM_THREADS"] = "1"  # As `main` would, but the patches import numpy first.
    from hypersum.cli.main import main

    for change in PLANTS[sys.argv.pop(1)]():
        change.start()
    main()
