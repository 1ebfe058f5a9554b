"""What the coordinator does for one append, file or sign-off doesn't grow with the taps, tokens or days.

Work is counted as the lines of the product that run, and as the bytes that are encoded.
"""

import asyncio
import random
import sys
from collections import Counter
from contextlib import closing, contextmanager
from pathlib import Path
from unittest.mock import patch

import pytest
from msgspec.structs import replace

import hypersum
from hypersum.control.rounds import compactor
from hypersum.periods import day_of
from hypersum.plan import compaction, records
from hypersum.plan.day import Day
from hypersum.plan.offers import Offer
from hypersum.protocol import api
from hypersum.protocol.config import Settings
from hypersum.protocol.messages import Admit, Place
from hypersum.protocol.tokens import token_digest
from hypersum.protocol.uploads import OpenUpload
from hypersum.store import journal
from hypersum.store.blob_names import new_owner
from tests.simulation.captures import File, file_of
from tests.simulation.live import Followed
from tests.simulation.loop import DAY, simulate

PRODUCT = str(Path(hypersum.__file__).parent)
FILE = file_of(23, start_s=0, packets=130, cells=5)


@contextmanager
def counted(work):
    def trace(frame, *_):
        if frame.f_code.co_filename.startswith(PRODUCT):
            work["lines"] += 1
            return trace
        return None

    def encode(value, usual=records.encode):
        work["bytes"] += len(data := usual(value))
        return data

    with patch.object(records, "encode", encode):
        sys.settrace(trace)
        try:
            yield
        finally:
            sys.settrace(None)


def at_once(call):
    """Run it alone, so that no other task's work counts."""
    with pytest.raises(StopIteration) as end:
        call.send(None)
    return end.value.value


def work_among(others, zones, folder):
    """Return it by kind, beside so many other listed taps, each with a token, a file, a lease and a day."""

    async def scenario():
        cluster = Followed([FILE], folder, [FILE], zones, Settings())
        await cluster.start_all()
        with closing((tap := cluster.taps[0]).chain):
            for packets in 100, 110:
                tap.path.write_bytes((prefix := File("east", FILE.packets[:packets])).data)
                append = tap.chain.cut(closed=True)
                tap.chain.advance(append, await cluster.append("east", FILE.name, append, prefix))
        await asyncio.sleep(12)
        host = cluster.host(await cluster.coordinator())
        await host.process.spawn(measure(host.node.election.coordinator, cluster.judge.receipts(DAY)))

    async def measure(coordinator, receipts):
        async def offer(model, tap, number, kind=""):
            own = {name: f"{number} {name}".encode() for name in ("identity", "head", "start")}
            sample = replace(model.census.sample, marks=number.to_bytes(4) * 5 * 64)
            segment = replace(model, upload=new_owner(coordinator.term.commits.head.commit), tap=tap)
            packed = replace(model.packed, census=replace(model.census, sample=sample, **own))
            call = Admit("0", Offer(replace(segment, packed=packed)), token_digest(f"{'tap0':32}"))
            with counted(work[kind]):
                assert at_once(coordinator.offers._admit(call)).ack

        def change(call, kind=""):
            with counted(work[kind]):
                at_once(coordinator._change(call.stamped(stamp)))

        stamp, names = await coordinator.answer(api.GetStamp()), [f"tap{n}" for n in range(others)]
        change(api.SetTap("east", True, ("west", *names)))
        for number, name in enumerate(names):
            at_once(coordinator._admin.create_token(api.CreateToken(name, f"{name:32}", "tap", name)))
            coordinator.index.remember(Day(day_of(24 * number), last_version=1))
            await offer(receipts[0].segment, name, number)
            change(api.SignOff(name, DAY))
            at_once(coordinator._place(Place("", OpenUpload(name, (1,)))))
        await offer(receipts[0].segment, "west", others, "file")
        last = receipts[1].segment
        parent = replace(last.parent, packets=last.end, identity=last.identity, days=((DAY, last.identity),))
        census = replace(last.census, first=last.end, end=2 * last.end - last.first)
        await offer(
            replace(last, parent=parent, packed=replace(last.packed, census=census)),
            "east",
            others + 1,
            "append",
        )
        change(api.SignOff("west", DAY), "sign-off")
        with counted(work["lease"]):
            at_once(coordinator._place(Place("", OpenUpload("west", (4, 4), size=2**27))))

    work = {kind: Counter() for kind in ("", "file", "append", "sign-off", "lease")}
    with patch("hypersum.control.state.pace.FEW_TAPS", 0):
        simulate(scenario(), 0)
    del work[""]
    return work


def test_no_call_does_more_beside_a_thousand_taps_and_days_on_more_nodes(tmp_path):
    few, many = work_among(10, "abc" * 4, tmp_path), work_among(1000, "abc" * 20, tmp_path)
    for kind, work in few.items():
        assert work["lines"] and all(many[kind][unit] <= 1.1 * work[unit] for unit in many[kind]), (
            kind,
            few,
            many,
        )


def test_a_growing_files_appends_are_gone_through_only_once_they_fill_a_run(tmp_path):
    file = file_of(24, start_s=0, packets=200, cells=5)

    async def scenario():
        cluster = Followed([file], tmp_path, [file], "abc", Settings())
        await cluster.start_all()
        with closing((tap := cluster.taps[0]).chain):
            for packets in range(100, 200):
                tap.path.write_bytes((prefix := File("east", file.packets[:packets])).data)
                append = tap.chain.cut(closed=True)
                tap.chain.advance(append, await cluster.append("east", file.name, append, prefix))
                await asyncio.sleep(0.5)
                if packets == 100 + compaction.RUN_APPENDS - 2:
                    assert looks.call_count <= 2  # At its beginning, and at its first append.
        # It has never stood still, so only its length can have made it due.
        assert any(receipt.compacts_from for receipt in cluster.judge.receipts(DAY))

    with (
        patch.object(compaction, "RUN_APPENDS", 32),
        patch.object(compactor, "runs", side_effect=compaction.runs) as looks,
    ):
        simulate(scenario(), 0)


def test_a_catalog_that_is_replaced_every_second_is_read_for_a_checkpoint_once_a_minute(tmp_path):
    async def scenario():
        cluster = Followed([FILE], tmp_path, [], "abc", Settings())
        await cluster.start_all()
        await asyncio.sleep(10)
        host = cluster.host(await cluster.coordinator())
        await host.process.spawn(replace_often(host.node.election.coordinator))

    async def replace_often(coordinator):
        checkpoints.reset_mock()
        for _ in range(100):
            coordinator.term.commits.stage({"filler": random.randbytes(2**15)})
            await coordinator.journal.secure()
            await asyncio.sleep(1)
        assert checkpoints.call_count == 2

    usual = journal.Journal._checkpoint
    with (
        patch.object(journal, "MIN_CHECKPOINT_BYTES", 2**15),
        patch.object(journal.Journal, "_checkpoint", autospec=True, side_effect=usual) as checkpoints,
    ):
        simulate(scenario(), 0)
