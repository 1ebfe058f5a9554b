"""A backlog fills the disks evenly, though some machines are faster than others."""

import asyncio
import random
from collections import Counter
from statistics import mean
from unittest.mock import patch

from msgspec.structs import replace

from hypersum.control.state.leases import Leases
from hypersum.control.state.slot_plans import UNEVEN
from hypersum.control.uploads import stripe_placement
from hypersum.control.uploads.stripe_placement import Slots
from hypersum.protocol import cutting
from hypersum.protocol.uploads import OpenUpload
from tests.placement.site import run


def test_fast_machines_get_more_pieces_but_no_more_bytes(tmp_path):
    slowness, pieces, shards = {str(n): (0.8, 1, 1.25)[n // 3 % 3] for n in range(18)}, Counter(), Counter()

    def place_and_store(slots):
        reports = slots._state.reports
        for (placement,) in slots._place_runs(OpenUpload("tap", (4, 4, 4))):
            pieces.update(target.node for target in placement.targets[:4])
            for node in (target.node for target in placement.targets):
                shards[node] += 1
                used = shards[node] * cutting.PIECE_BYTES
                reports[node] = replace(
                    reports[node], used_bytes=used, free_bytes=2**30 - used, shards=shards[node]
                )

    async def scenario(site):
        with patch.object(Slots, "__init__", autospec=True, side_effect=Slots.__init__) as made:
            await site.found("abc" * 6)
            for machine in site.machines:
                machine.host.node.probes.times_s = {"cpu": slowness[machine.id]}
            await asyncio.sleep(10)
        clock = [asyncio.get_running_loop().time()]
        with (
            patch.object(stripe_placement, "monotonic", lambda: clock[0]),
            patch.object(Leases, "backlog", True),
        ):
            for _ in range(400):
                place_and_store(made.call_args.args[0])
                clock[0] += 0.5

    run(scenario, tmp_path)
    assert all(abs(shards[node] / mean(shards.values()) - 1) < UNEVEN for node in slowness)
    fast, slow = (sum(pieces[n] for n in slowness if slowness[n] == one) for one in (0.8, 1.25))
    assert fast > 1.2 * slow


def test_leases_look_at_no_more_disks_a_second_in_a_larger_cluster(tmp_path):
    async def scenario(site):
        with patch.object(Slots, "__init__", autospec=True, side_effect=Slots.__init__) as made:
            await site.found("abc" * 6)
        with patch.object(stripe_placement, "spare_shares", wraps=stripe_placement.spare_shares) as looks:
            for _ in range(steps := 60):
                made.call_args.args[0]._place_runs(OpenUpload("tap", (4,)))
                await asyncio.sleep(stripe_placement.STEP_S)
        assert 0 < 18 * looks.call_count <= 3 * steps

    with patch.object(stripe_placement, "DISKS_A_STEP", 3):
        run(scenario, tmp_path)


def test_a_stripe_gets_the_idlest_of_the_compared_groups_though_few_of_them_are_worked_out(tmp_path):
    async def scenario(site):
        with patch.object(Slots, "__init__", autospec=True, side_effect=Slots.__init__) as made:
            await site.found("abc" * 9)
        slots, rng, worked_out = made.call_args.args[0], random.Random(0), 0
        layout, step, busy = slots._state.layout, slots._prepare(), {}

        def least_work(members):
            best = sorted(members, key=lambda slot: busy[members[slot].id])
            return sum(busy[members[slot].id] for slot in layout.choose(best, 6, striped=True))

        for _ in range(stripes := 50):
            busy.update({node: rng.uniform(1, 2) for node in layout.members})
            slots._standings.clear()
            least = min(map(least_work, list(slots._turns)[: stripe_placement.CHOICES]))
            with (
                patch.object(slots, "_standing", lambda member: (busy[member.id], 1)),
                patch.object(slots, "_best_of", wraps=slots._best_of) as tries,
            ):
                choice = slots._choose(4, step, ())
            assert sum(busy[choice.members[slot].id] for slot in choice.chosen) == least
            worked_out += tries.call_count
        assert worked_out < 0.6 * stripes * stripe_placement.CHOICES

    run(scenario, tmp_path)
