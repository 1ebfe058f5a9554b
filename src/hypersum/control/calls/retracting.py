"""The coordinator's answers to `retract`. The day's next round does the work: see plan/retraction.py."""

from msgspec.structs import replace

from hypersum.control.rounds.scheduler import Rounds
from hypersum.control.state.term import Term
from hypersum.control.upkeep.early_expiry import RoomMaker
from hypersum.plan.retracted import Retracted
from hypersum.protocol import api
from hypersum.store.index import DayIndex
from hypersum.work.retracting import checked, owing


class Retracting:
    def __init__(self, term: Term, index: DayIndex, rounds: Rounds, room: RoomMaker) -> None:
        self._term, self._index, self._rounds, self._room = term, index, rounds, room

    async def list_retracted(self, call: api.ListRetracted) -> list[Retracted]:
        return self._index.retractions.standing(call.day)

    async def retract(self, call: api.Retract) -> api.Goal:
        index, name, now_s = self._index, call.day, self._term.now_s()
        if call.undo:
            files = [file for file in index.retractions.standing(name) if file.id in call.files]
        elif files := checked(index, name, await index.ledger(name), call.files, equal_too=call.equal_too):
            self._room.require_room_to_rebuild(index.day(name))
        day = index.day(name)
        if files and not call.dry_run:
            index.retractions.say(day, files, now_s, stands=not call.undo)
            index.retractions.save()
            index.edits[name] += 1  # An offer that is being judged starts again.
            if day.retracting and call.undo and not day.keeps_all:  # A tap can't go in part.
                self._rounds.forget(name)
                index.put(replace(day, rebuild=0, called_off="a retraction was undone"))
                day = index.day(name)
            elif day.retracting or not call.undo:
                self._rounds.forget(name)  # A round that is under way goes by the words before.
                self._rounds.ask(day := owing(day, now_s))
        goal = api.Goal(0, 0, day.deleted, since=self._term.witness)
        if call.dry_run or not day.retracting:
            return goal
        return replace(goal, rebuilt=day.rebuild if day.publication else 0, retracts=True)
