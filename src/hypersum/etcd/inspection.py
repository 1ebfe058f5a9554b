"""Finding out what a folder holds, when the power failed before its record could say.

etcd answers nothing without a majority, and it votes as soon as it runs. So a copy of the folder is run as
a cluster of one, which no member can reach or take for this one.
"""

import asyncio
import logging
import shutil
from pathlib import Path
from time import monotonic

from hypersum.errors import Unavailable
from hypersum.etcd import folder as etcd_folder
from hypersum.etcd import process as etcd_process
from hypersum.etcd.members import Members
from hypersum.protocol.tls import Identity
from hypersum.store.etcd import EtcdReply

log = logging.getLogger(__name__)

PATIENCE_S = 60.0
COPY = ".copy"


def remove_copy(folder: Path) -> None:
    """A node that is killed leaves it behind, so each start calls this too."""
    etcd_folder.remove(folder.with_suffix(COPY))


async def revision_in(folder: Path, program: str, members: Members, identity: Identity, lock: int) -> int:
    """Return the last revision that its log has as committed, or 0 if it has none or can't be read."""
    from hypersum.protocol.tls_issue import Authority

    copy = folder.with_suffix(COPY)
    nobody = copy / "nobody.pem"  # An authority that has signed for no member.
    flags = etcd_process.flags(members.config, members.me, copy, identity)
    address = etcd_process.peer_url(members.config.etcd_members[members.me]).removeprefix("https://")
    flags |= {
        "force-new-cluster": "true",
        "listen-client-urls": flags["listen-peer-urls"],  # Where no client of the catalog asks.
        "listen-peer-urls": "https://127.0.0.1:0",
        "peer-trusted-ca-file": nobody,
    }
    try:
        await asyncio.to_thread(shutil.copytree, folder, copy)
        await asyncio.to_thread(nobody.write_bytes, Authority.create("nobody").to_pem()[0])
        command = await asyncio.to_thread(etcd_process.command, program, flags)
        async with etcd_process.running(command, lock) as process:
            give_up_s = monotonic() + PATIENCE_S
            while process.poll() is None and monotonic() < give_up_s:
                try:
                    reply = await members.post(address, "kv/range", {"key": b"unused"}, EtcdReply)
                except Unavailable:
                    await asyncio.sleep(etcd_process.POLL_S)
                else:
                    return reply.header.revision if reply.header.revision > 1 else 0  # An empty store has 1.
    except OSError as error:
        log.warning("%s can't be looked into: %s", folder, error)
    finally:
        await asyncio.to_thread(remove_copy, folder)
    return 0
