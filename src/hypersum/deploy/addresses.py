"""Which member a starting node is. A control machine can't become a worker by misspelling its name."""

import ipaddress
import socket

from hypersum.errors import HypersumError
from hypersum.protocol.api import Member
from hypersum.protocol.config import ClusterConfig, host_of


def member_at(
    config: ClusterConfig,
    address: str,
    *,
    listen: str,
    node_id: str | None,
    zone: str,
    cores: int,
    machine: str = "",
) -> Member:
    control = {entry.address: entry.id for entry in config.control}
    name, port = node_id or control.get(address, address), address.rpartition(":")[2]
    try:
        ip = _resolve(host := host_of(address))
        bound = _resolve(host := listen)
    except socket.gaierror as error:
        raise HypersumError(f"{host}: {error.strerror}; check the spelling, and this machine's DNS") from None
    if ipaddress.ip_address(ip).is_unspecified:
        raise HypersumError(f"--address {address}: give a name by which other machines reach this one")
    if name not in control.values():
        for other, other_id in control.items():
            if other.endswith(f":{port}") and _arrives(host_of(other), bound):
                raise HypersumError(
                    f"this is control node {other_id}, but would start as a worker named {name}: give "
                    f"--address {other} (ADDRESS in /etc/hypersum/node.env, under systemd), and no --id"
                )
    return Member(name, address, zone, cores, name in control.values(), ip, machine=machine.lower())


def _resolve(host: str) -> str:
    return str(socket.getaddrinfo(host.strip("[]"), None)[0][4][0])


def _arrives(host: str, bound: str) -> bool:
    """Whether a connection to `host` would come to a socket of this machine that is bound to `bound`."""
    try:
        ip = _resolve(host)
        if not ipaddress.ip_address(bound).is_unspecified:
            return ip == bound
        # This sends nothing. The kernel picks a source, which for one of our own addresses is the same.
        with socket.socket(socket.AF_INET6 if ":" in bound else socket.AF_INET, socket.SOCK_DGRAM) as probe:
            probe.connect((ip, 1))
            return probe.getsockname()[0] == ip or ipaddress.ip_address(ip).is_loopback
    except OSError:
        return False
