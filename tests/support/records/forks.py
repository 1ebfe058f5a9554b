"""Joining two histories of one catalog."""

import asyncio
from types import SimpleNamespace
from unittest.mock import Mock, patch

from hypersum.control.restore.histories import History, Past
from hypersum.control.restore.merge_histories import merge
from hypersum.control.restore.reoffer import Orphans
from hypersum.errors import HypersumError
from hypersum.protocol.witness import Lineage, Witness
from hypersum.store.catalog import HEAD
from hypersum.store.commits import decode_head


async def join(world, common, ends):
    def end_of(entries):
        return Witness((head := decode_head(entries[HEAD])).term_id, head.commit)

    lineage, both = Lineage((end_of(common),)), (ends["main"], ends["side"])
    found = [History(entries, Past(lineage, end_of(entries))) for entries in both]
    world.commits.stage_encoded(
        {key: value for key, value in merge(found, 10**6).entries.items() if key != HEAD}
    )
    await world.commits.flush()
    await world.take_over()


async def take_in(world, read):
    """Give up what is stuck once a refusal has named it. Return whether anything was kept unexplained."""
    state, storage = SimpleNamespace(down=(), lineage=Lineage(), listed_taps=()), SimpleNamespace(part=read)
    term = SimpleNamespace(
        commits=world.commits, now_s=lambda: 1, storage=storage, state=state, unexplained=Mock()
    )
    orphans = Orphans(term, world.index, world.pieces)
    with patch.multiple("hypersum.control.restore.reoffer", STUCK_S=-1, RETRY_S=0):
        taking = asyncio.ensure_future(orphans.take_in())
        while not taking.done():
            await asyncio.sleep(0)
            try:
                orphans.refuse_if_stuck()
            except HypersumError:
                orphans.give_up(1)
        await taking
    world.kept_uploads = {one for call in term.unexplained.add.mock_calls for one in call.args[1]}
    return term.unexplained.add.called
