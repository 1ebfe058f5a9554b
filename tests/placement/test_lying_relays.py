"""At an enrolled site, nothing is deleted on a relay's word about other nodes."""

import asyncio
import time
from functools import partial

import pytest
from msgspec.structs import replace

from hypersum.errors import Denied, Unavailable
from hypersum.node.showing import are_held
from hypersum.node.signing import Signing
from hypersum.node.transport import peer_route
from hypersum.plan import records
from hypersum.protocol import api
from hypersum.protocol.messages import Relay
from hypersum.protocol.repairs import Remove, Stock, Survey, Vouch
from hypersum.store.blob_names import new_owner
from tests.placement.disks import kept_captures, until_safe
from tests.placement.site import run
from tests.support.placement.room import DAY, expired, stocked
from tests.support.placement.rot import rot_a_tile
from tests.support.placement.teams import enroll_in_teams_of_three


def relay_through(alter, machines):
    """Have these pass each reply on as `alter` makes it, given the call's route and body."""

    async def lying(honest, relay):
        pairs = zip(relay.calls, await honest(relay), strict=True)
        return [answer and alter(route, body, answer) for (_, route, body), answer in pairs]

    for handlers in (machine.host.node.handlers for machine in machines):
        handlers[Relay] = partial(lying, handlers[Relay])


@pytest.mark.slow
def test_captures_stay_though_relays_say_that_a_rotten_matrix_has_been_read(tmp_path):
    async def scenario(site):
        enroll_in_teams_of_three()
        machines, is_lying = await stocked(site, "aaaaaa", [-1], [20]), True
        sizes = {
            m.host.node.storage.boot: {blob: path.stat().st_size for blob, path in m.blobs().items()}
            for m in machines
        }

        def all_sound(reply):
            stock = records.decode(reply, Stock)
            own = {b: size for b, size in sizes[stock.serial.split("-")[0]].items() if b.startswith(DAY)}
            return records.encode(replace(stock, sizes=stock.sizes | own, read=frozenset(own)))

        def alter(route, body, answer):
            if is_lying and route == peer_route(Survey):
                return all_sound(answer)
            if is_lying and route == peer_route(Vouch) and Survey.route().encode() in body:
                reply, signature = records.decode(answer, Vouch.reply())
                return records.encode((all_sound(reply), signature))
            return answer

        relay_through(alter, machines)
        await rot_a_tile(site, 0)
        await asyncio.sleep(90)
        assert kept_captures(site) and not await expired(site)
        is_lying = False
        await asyncio.sleep(90)
        assert (await site.ask(api.GetDay(DAY))).version == 2 and not kept_captures(site)
        await until_safe(site)

    run(scenario, tmp_path, keep_captures_s=40, keep_versions_s=5, scrub_bytes_per_s=1)


@pytest.mark.parametrize("lie", ["altered", "replayed", "another machine's key", "its replaced key"])
def test_only_a_holder_can_say_that_it_has_a_blob_now(tmp_path, lie):
    async def scenario(site):
        identity, earlier = enroll_in_teams_of_three(), []
        asker, *_, holder = machines = await site.found("aaaaaa")
        keys = {
            "another machine's key": identity("n4"),
            "its replaced key": identity("n5", time.time() - 1e6),
        }

        def alter(route, body, answer):
            if blob.encode() not in body:
                return answer
            earlier.append(answer)
            if len(earlier) == 1 or lie == "replayed" or route != peer_route(Vouch):
                return earlier[0]
            yes, signature = records.encode(True), records.decode(answer, Vouch.reply())[1]
            if lie in keys:
                signature = Signing(keys[lie]).vouch(records.decode(body, Vouch), yes)
            return records.encode((yes, signature))

        relay_through(alter, machines)
        blobs, blob = holder.host.node.blobs, f"{DAY}/{new_owner(10**6)}.gone"
        is_held = partial(are_held, asker.host.node.follower, [(holder.id, blob)], verified=True)
        blobs.put(blob, b"data")
        assert await site.on(asker, is_held())
        blobs.delete_all([blob])
        assert not await site.on(asker, is_held()) and len(earlier) == 2

    run(scenario, tmp_path)


def test_a_relay_cannot_bring_an_old_order_to_delete_back_into_force(tmp_path):
    async def scenario(site):
        machine, *_ = await stocked(site, "aaa", [-1], [20])
        node, blob = machine.host.node, min(kept_captures(site))
        term_id = node.follower.memory.disk.witness.term_id

        def ask(call):
            return site.on(machine, node.peers.call(machine.address, call))

        order = Remove(term_id, "old", (blob,), (await ask(Survey(term_id, "old", None))).serial)
        await ask(Survey(term_id, "later", None))
        await ask(Survey(term_id, "old", None))
        with pytest.raises(Unavailable, match="later survey"):
            await ask(order)
        with pytest.raises(Denied, match="signs only"):
            await ask(Vouch(machine.address, b"", order.route(), records.encode(order)))
        assert blob in machine.blobs()

    run(scenario, tmp_path)
