"""A few workers remember how far each etcd member has come, and remind the members of that.

A member that lagged can't expose an image that was taken after it stopped, and an onlooker can. It repeats
only what a member has advertised, which was on its disk, so it never makes a sound disk seem old.
"""

import asyncio
import contextlib
import logging
import ssl
from collections import defaultdict
from collections.abc import Callable, Iterable
from itertools import chain, zip_longest
from pathlib import Path
from typing import NoReturn

import msgspec

from hypersum.errors import Unavailable
from hypersum.etcd import folder as etcd_folder
from hypersum.etcd import gate
from hypersum.etcd.gate import Advert, Progress, Reminder
from hypersum.etcd.members import ADVERT_ROUTE
from hypersum.node.transport import peer_headers
from hypersum.paths import exists
from hypersum.protocol.api import Member
from hypersum.protocol.config import ClusterConfig
from hypersum.store.etcd import Gateway, parse

log = logging.getLogger(__name__)

ONLOOKERS = 6
LOOK_EVERY_S = 1.0
LOOK_S = 2.0


def chosen(members: Iterable[Member]) -> list[str]:
    """Return the onlookers' ids, from each zone in turn."""
    zones = defaultdict[str, list[str]](list)
    for zone, node in sorted((m.zone, m.id) for m in members if m.state == "in" and not m.control):
        zones[zone].append(node)
    return list(filter(None, chain.from_iterable(zip_longest(*zones.values()))))[:ONLOOKERS]


async def recall(folder: Path) -> Progress:
    """Return the saved memory, once it can be read. A blank one would tell members that nothing is known."""
    is_told = False
    while True:
        try:
            is_saved = await asyncio.to_thread(exists, folder)
            return await asyncio.to_thread(etcd_folder.recorded, folder) if is_saved else Progress()
        except OSError as error:
            if not is_told:
                log.warning("this node reminds no etcd member until it can read its record: %s", error)
            is_told = True
        await asyncio.sleep(LOOK_EVERY_S)


async def look_on(
    config: ClusterConfig,
    folder: Path,
    ssl_context: ssl.SSLContext,
    is_chosen: Callable[[], bool | None],
    require_disk: Callable[[], None],
) -> NoReturn:
    """`is_chosen` gives None until the node knows the cluster. Meanwhile, one that has a record goes on."""
    gateway, headers = Gateway(ssl_context), peer_headers(config.secret)

    async def remind(address: str, memory: Progress) -> Advert | None:
        with contextlib.suppress(Unavailable, TimeoutError):
            async with asyncio.timeout(LOOK_S):
                url, body = f"https://{address}{ADVERT_ROUTE}", msgspec.json.encode(Reminder(memory))
                return parse(await gateway.fetch("POST", url, body, headers), Advert)
        return None

    try:
        memory = saved = await recall(folder)
        while True:
            if (is_wanted := is_chosen()) or (is_wanted is None and memory.founding):
                adverts = await asyncio.gather(*(remind(one.address, memory) for one in config.etcd_members))
                memory = gate.remembered(memory, adverts)
            else:
                memory = Progress()
            if memory != saved:
                saved = memory
                try:
                    await asyncio.to_thread(etcd_folder.write_progress, folder, memory, require_disk)
                except OSError as error:
                    log.debug("etcd's progress can't be recorded: %s", error)
            await asyncio.sleep(LOOK_EVERY_S)
    finally:
        await gateway.close()
