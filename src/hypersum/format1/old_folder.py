"""A `build` folder's migration from format 1. Its tiles stay where they are.

The new catalog is written beside the old one and then takes its name, so a kill leaves one or the other.
"""

import asyncio
import os
import time
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

from hypersum.errors import HypersumError, NotFound, Refused
from hypersum.format1.migrating import migrate_day
from hypersum.plan.manifest import Part
from hypersum.plan.receipt import Segment
from hypersum.plan.stored import Ref
from hypersum.store import durable, layout
from hypersum.store.blob_names import new_owner
from hypersum.store.commits import Commits
from hypersum.store.folder import CATALOG_FILE, read_old_day
from hypersum.store.format1 import OldReceipt
from hypersum.store.sqlite import SqliteCatalog, read_file
from hypersum.work.crew import HERE, Crew


class _OldFolder:
    def __init__(self, crew: Crew) -> None:
        self._crew, self._segments = crew, dict[bytes, Segment | None]()

    async def part(self, part: Part) -> bytes:
        return await self._crew.part(part)

    async def capture(self, receipt: OldReceipt) -> Segment | None:
        if (digest := receipt.census.digest) not in self._segments:
            self._segments[digest] = None
            try:
                with suppress(NotFound, Refused):
                    self._segments[digest] = await self._crew.take_old(receipt)
            except OSError as error:  # The migration would record for good that the file is gone.
                raise HypersumError(
                    f"{os.fsdecode(receipt.path or b'')}: {error.strerror}, and the folder's migration must "
                    "count it again: make it readable, or move it away to keep its counts as they are"
                ) from error
        return self._segments[digest]

    async def adopt(self, ref: Ref, prefix: str) -> Ref:
        return ref

    def lost(self, ref: Ref) -> Ref:
        return ref


async def migrate_folder(crew: Crew, on_notice: Callable[[str], None]) -> None:
    path: Path = crew.blobs.root / CATALOG_FILE
    (draft := path.with_name(f"{CATALOG_FILE}-new")).unlink(missing_ok=True)
    draft.with_name(f"{draft.name}-journal").unlink(missing_ok=True)
    catalog, store = SqliteCatalog(draft, shared=False), _OldFolder(crew)
    commits = await Commits.take_over(catalog, None, HERE, {})
    committing = asyncio.create_task(commits.run())
    try:
        for name in layout.days(read_file(path, layout.DAYS)):
            done = await migrate_day(*read_old_day(path, name), store, crew, crew, new_owner(0), time.time())
            for key, value in done.entries().items():
                commits.stage({key: value})
            if done.notice:
                on_notice(done.notice)
        await commits.flush()
    finally:
        committing.cancel()
        await catalog.close()
    draft.with_name(f"{draft.name}-journal").unlink(missing_ok=True)
    with draft.open("rb") as file:
        durable.settle(file, draft, path)
