"""The coordinator's side of a backup, which it hands out in parts while the catalog goes on changing."""

import asyncio
from contextlib import aclosing

from hypersum.errors import HypersumError, NotFound
from hypersum.plan.changes import Changes, in_turn
from hypersum.protocol import api
from hypersum.store.commits import Commits
from hypersum.store.parts import read_parts

IDLE_S = 120.0  # A reader that has left is forgotten, since every commit is kept for it.
ONE_REPLY_BYTES = 2**28


class _Reader:
    def __init__(self, commits: Commits) -> None:
        self._parts, self.number = read_parts(commits), 0
        self._part: asyncio.Future[tuple[Changes, bool]] | None = None
        self.timer: asyncio.TimerHandle | None = None

    async def part(self, number: int) -> api.BackupPart:
        """The last part may be asked for again, even while it is being read."""
        if not self._part or number > self.number:
            self._part, self.number = asyncio.ensure_future(anext(self._parts)), number
        changes, is_last = await asyncio.shield(self._part)
        return api.BackupPart(dict(changes.puts), changes.deletes, is_last)

    def may_give(self, number: int) -> bool:
        own = self._part
        has_more = own and own.done() and not own.exception() and not own.result()[1]
        return number == self.number or bool(has_more and number == self.number + 1)


class Backups:
    def __init__(self, commits: Commits) -> None:
        self._commits, self._readers = commits, dict[str, _Reader]()

    async def part(self, call: api.ReadBackup) -> api.BackupPart:
        if not call.number and call.id not in self._readers:
            await self._commits.flush()
            self._readers.setdefault(call.id, _Reader(self._commits))
        if not (reader := self._readers.get(call.id)) or not reader.may_give(call.number):
            raise NotFound("the backup was broken off, as by a change of coordinator: take it again")
        if reader.timer:
            reader.timer.cancel()
        reader.timer = asyncio.get_running_loop().call_later(IDLE_S, self._readers.pop, call.id)
        return await reader.part(call.number)

    async def whole(self, _: api.Backup) -> dict[str, bytes]:
        await self._commits.flush()
        found, size = list[Changes](), 0
        async with aclosing(read_parts(self._commits)) as parts:
            async for part, _is_last in parts:
                found.append(part)
                if (size := size + part.size) > ONE_REPLY_BYTES:
                    raise HypersumError("the catalog is too large for one reply: use `read-backup`")
        return dict(in_turn(found).puts)
