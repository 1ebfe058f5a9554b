"""The coordinator's answers to `retract`. The day's next round does the work: see plan/retraction.py."""

from collections.abc import Collection

from msgspec.structs import replace

from hypersum.control.rounds.scheduler import Rounds
from hypersum.control.state.term import Term
from hypersum.control.upkeep.early_expiry import RoomMaker
from hypersum.errors import Busy, HypersumError
from hypersum.plan.retracted import Retracted
from hypersum.plan.retraction import indexes_of, require_separable
from hypersum.protocol import api
from hypersum.store.index import DayIndex
from hypersum.work.retracting import checked, holding, leaving, ledger_to_retract, owing, say


class Retracting:
    def __init__(self, term: Term, index: DayIndex, rounds: Rounds, room: RoomMaker) -> None:
        self._term, self._index, self._rounds, self._room = term, index, rounds, room

    async def list_retracted(self, call: api.ListRetracted) -> list[Retracted]:
        return self._index.retractions.standing(call.day)

    async def _goes_on_without(self, name: str, ids: Collection[str]) -> bool:
        """Return whether a retraction under way has anything left to do once these are undone."""
        standing = self._index.retractions.standing(name)
        if not (self._index.day(name).retracting and any(file.id not in ids for file in standing)):
            return False
        ledger = await self._index.ledger(name)
        if not (day := self._index.day(name)).retracting:
            return False
        others = [file for file in leaving(self._index, name, ledger) if file.id not in ids]
        try:
            require_separable(day, ledger, others)
        except HypersumError as error:
            if not day.keeps_all:  # A tap can't go in part, and what has gone couldn't come back.
                return False
            raise Busy(
                f"what stays retracted can't go without it, so this waits until all has gone from {name}. "
                "To call that off, undo them together"
            ) from error
        return bool(indexes_of(ledger, others))

    async def retract(self, call: api.Retract) -> api.Goal:
        index, name, goes_on = self._index, call.day, True
        if call.undo:
            goes_on = await self._goes_on_without(name, call.files)
            files = [file for file in index.retractions.standing(name) if file.id in call.files]
        else:
            ledger = await ledger_to_retract(index, name)
            if files := checked(index, name, ledger, call.files, equal_too=call.equal_too):
                self._room.require_room_to_rebuild(index.day(name))
            if forkable := self._term.state.forkable:
                files = [holding(index.day(name), ledger, file, forkable) for file in files]
        day, now_s = index.day(name), self._term.now_s()
        if files and not call.dry_run:
            say(index, name, files, now_s, stands=not call.undo)
            day = index.day(name)
            index.retractions.save()
            index.edits[name] += 1  # An offer that is being judged starts again.
            if goes_on or day.retracting:
                self._rounds.forget(name)  # A round that is under way goes by the words before.
                day = owing(day, now_s) if goes_on else day.without_recount("a retraction was undone")
                self._rounds.ask(day)
        goal = api.Goal(0, 0, day.deleted, since=self._term.witness)
        if call.dry_run or not day.retracting:
            return goal
        return replace(goal, rebuilt=day.rebuild if day.publication else 0, retracts=True)
