"""The coordinator's part in retracting taps from a day whose captures have expired (`plan/sifting.py`)."""

import asyncio
from collections.abc import Awaitable, Callable, Sequence
from functools import partial

from msgspec.structs import replace

from hypersum.control.state.machine import shape_of
from hypersum.control.state.term import Term
from hypersum.errors import HypersumError, InvariantError
from hypersum.node.transport import first_answer
from hypersum.plan.bands import Band, Worker
from hypersum.plan.day import Day
from hypersum.plan.sifting import Sifting
from hypersum.plan.snapshot import BandResult
from hypersum.plan.stored import LeafEntry
from hypersum.protocol.messages import Sift
from hypersum.store.index import DayIndex
from hypersum.work.retracting import ledger_to_add
from hypersum.work.round import Round
from hypersum.work.sifting import Sifted, sift


async def sift_day(
    term: Term,
    index: DayIndex,
    day: Day,
    new_id: Callable[[], str],
    workers: Sequence[Worker],
    lead: Callable[[Band], Awaitable[BandResult]],
) -> tuple[Round, Sifted]:
    """Return the links' round and the result. If the table doesn't give the receipts' sums, call it off."""
    assert day.publication
    state, layout = term.state, term.state.layout
    turns = asyncio.Semaphore(sum(worker.cores for worker in workers))

    async def dispatch(task: Sifting) -> list[LeafEntry]:
        async with turns:
            nodes = state.layout.candidates(ref := task.tile.ref, state.down | term.follower.quiet)
            call = partial(term.follower.peers.call, call=Sift(task))
            attempts = (partial(call, node.endpoint) for node in nodes[: len(ref.holders)])
            return await first_answer(attempts, patience_s=None)

    links, table = (
        Round(term.storage, day=day.day, round_id=new_id(), shape=shape_of(state.settings)) for _ in range(2)
    )
    receipts = (await ledger_to_add(index, term.storage, day)).receipts
    try:
        sifted = await sift(day.publication, receipts, (links, table), dispatch, workers, lead)
    except InvariantError as error:  # As where another tap's capture has stood in for a lost one.
        reason = f"its table doesn't give the sums of the taps that stay ({error})"
        index.put(replace(index.day(day.day), rebuild=0, called_off=reason))
        raise HypersumError(reason) from error
    if not state.layout.were_solid(sifted.holders, layout):  # No capture could give it again.
        raise state.lack_of_copies()
    return links, sifted
