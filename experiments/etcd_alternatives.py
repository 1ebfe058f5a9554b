"""The ways to start a member that weren't chosen. `etcd_faults --member NAME` runs them."""

import asyncio
import sys
from pathlib import Path

from hypersum.etcd.folder import remove
from hypersum.etcd.gate import Start
from hypersum.etcd.member import EtcdMember
from hypersum.etcd.process import peer_url
from tests.ops.etcd_rig import supervise


class PlainMember(EtcdMember):
    """Start at once on whatever disk there is, as a service manager would."""

    async def _pass_gate(self, progress):
        return Start()


class LearnerMember(EtcdMember):
    """Remove the member, add it as a learner, and promote it."""

    async def _join(self, serving, adverts):
        url, peer = peer_url(self._config.etcd_members[self._me]), next(iter(serving))
        for member in (await self._members.post(peer, "cluster/member/list", {}, dict))["members"]:
            if member["peerURLs"] == [url] and not member.get("isLearner"):
                await self._members.post(peer, "cluster/member/remove", {"ID": member["ID"]}, dict)
        remove(self._folder)
        return await super()._join(serving, adverts)


if __name__ == "__main__":
    kind = {"plain": PlainMember, "learner": LearnerMember}[sys.argv[1]]
    asyncio.run(supervise(Path(sys.argv[2]), sys.argv[3], kind))
