"""The ways to start a member that weren't chosen. `etcd_faults --member NAME` runs them."""

import asyncio
import contextlib
import sys
from pathlib import Path

from hypersum.errors import Unavailable
from hypersum.etcd.gate import Start
from hypersum.etcd.member import PROBE, WRITE_S, Answer, EtcdMember
from hypersum.etcd.process import peer_url
from tests.ops.etcd_rig import supervise


class PlainMember(EtcdMember):
    """Start at once on whatever disk there is, as a service manager would."""

    async def _pass_gate(self):
        return Start()


class LearnerMember(EtcdMember):
    """Remove the member, add it as a learner, and promote it."""

    async def _pass_warm(self):
        url = peer_url(self._config.etcd_members[self._me])
        peer = self._addresses[self._others[0]]
        try:
            await self._post(peer, "kv/put", PROBE, Answer, WRITE_S)
            for member in (await self._post(peer, "cluster/member/list", {}, dict))["members"]:
                if member["peerURLs"] == [url]:
                    await self._post(peer, "cluster/member/remove", {"ID": member["ID"]}, dict)
            self._discard_folder()
            added = await self._post(peer, "cluster/member/add", {"peerURLs": [url], "isLearner": True}, dict)
        except Unavailable:
            return False
        self._promotion = asyncio.create_task(self._promote(added["member"]["ID"]))
        return True

    async def _promote(self, member_id):
        while True:
            for other in self._others:
                await asyncio.sleep(0.1)
                with contextlib.suppress(Unavailable):
                    await self._post(
                        self._addresses[other], "cluster/member/promote", {"ID": member_id}, dict
                    )
                    return


if __name__ == "__main__":
    kind = {"plain": PlainMember, "learner": LearnerMember}[sys.argv[1]]
    asyncio.run(supervise(Path(sys.argv[2]), sys.argv[3], kind))
