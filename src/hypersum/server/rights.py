"""What another machine may ask of an enrolled node, by the certificate that it showed."""

import time
from typing import TYPE_CHECKING, Any

from aiohttp import web

from hypersum.control import coordinator
from hypersum.errors import Denied
from hypersum.node.transport import peer_route
from hypersum.protocol import api, messages
from hypersum.protocol.tls_names import key_host
from hypersum.server.node import Node

if TYPE_CHECKING:
    from hypersum.protocol.signatures import KeyHolder

CALLER_HEADER = "Hypersum-Caller"  # A certificate in hex. It is believed only between a node's processes.
_DIRECT: list[type[api.Call[Any]]] = [messages.Join, messages.HeartbeatTeam, messages.PassOn, messages.Relay]
_FOR_CONTROL = {
    peer_route(kind)
    for kind in coordinator.CALLS
    if kind.route() in api.ADMIN_ROUTES or kind is messages.FoundCatalog
}


def certificate_of(request: web.Request) -> bytes | None:
    """Return the caller's, which is empty if it showed none. None stands for one of this node's processes."""
    if request.transport is None:
        return b""
    if tls := request.transport.get_extra_info("ssl_object"):
        return tls.getpeercert(binary_form=True) or b""
    passed = request.headers.get(CALLER_HEADER)
    return None if passed is None else bytes.fromhex(passed)


class Rights:
    def __init__(self, node: Node) -> None:
        self._node = node
        plain = (peer_route(kind) for kind in node.handlers if not issubclass(kind, api.Signed))
        direct = map(peer_route, _DIRECT)
        # A control node passes only these on for a worker, since they then come with its own certificate.
        self._passed_on = set(plain).difference(_FOR_CONTROL, direct)

    def caller(self, request: web.Request) -> "KeyHolder | None":
        """Return the calling machine, or raise if it may not use this route. None has every right."""
        if not self._node.me.enrolled_s or (certificate := certificate_of(request)) is None:
            return None
        if not certificate:
            raise Denied("only a machine with a key from `hypersum cluster enroll` may ask this")
        from hypersum.protocol.signatures import holder_of

        holder = holder_of(certificate)
        if holder.issued_s <= (revoked_s := self._node.follower.revoked_s.get(holder.host, 0)):
            after = time.strftime("after %Y-%m-%d %H:%M:%S UTC", time.gmtime(revoked_s))
            raise Denied(f"the key of {holder.host} has been revoked: enroll the machine again, {after}")
        if request.path in _FOR_CONTROL and not holder.is_control:
            raise Denied(f"only a control node may ask this, and {holder.host} has a worker's key")
        return holder

    def check(self, request: web.Request, call: api.Call[Any]) -> None:
        """Refuse a call whose content claims more than its caller's key allows."""
        node, call = self._node, call.heartbeat if isinstance(call, messages.HeartbeatTeam) else call
        if not isinstance(call, api.Signed | messages.Join | messages.PassOn | messages.Relay):
            return
        if not (holder := self.caller(request)) or holder.is_control:
            return
        if isinstance(call, api.Signed):
            node.follower.signing.require(call, node.me.id)
        elif isinstance(call, messages.Join):
            member, control = call.member, {control.id for control in node.config.control}
            claimed = key_host(member.address), member.control or member.id in control
            if (*claimed, member.enrolled_s) != (holder.host, holder.is_control, holder.enrolled_s):
                raise Denied(f"this key is for a worker on {holder.host}, not for node {member.id}")
        elif node.identity.is_control:
            routes = [call.path] if isinstance(call, messages.PassOn) else [one[1] for one in call.calls]
            if not self._passed_on.issuperset(routes):
                raise Denied("a control node passes no such call on for a worker")
