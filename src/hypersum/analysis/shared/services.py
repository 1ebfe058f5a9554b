"""The names of protocols and services. `matrix/services.py` says how a service is numbered."""

import re

from hypersum.errors import HypersumError
from hypersum.matrix.services import PORT_BITS

PROTOCOLS = {
    **{1: "icmp", 2: "igmp", 4: "ipip", 6: "tcp", 17: "udp", 33: "dccp", 41: "ipv6", 47: "gre", 50: "esp"},
    **{51: "ah", 58: "icmpv6", 89: "ospf", 103: "pim", 112: "vrrp", 132: "sctp", 136: "udplite"},
}
WITH_PORTS = (6, 17, 33, 132, 136)
WELL_KNOWN_PORTS = 1024  # Clients draw theirs from above these.
NONE = "none"  # A port or a protocol that the packet doesn't show, as in a later fragment.


def service_text(service: int) -> str:
    protocol, port = (field - 1 for field in divmod(service, 1 << PORT_BITS))
    name = NONE if protocol < 0 else PROTOCOLS.get(protocol, str(protocol))
    return f"{name}/{NONE if port < 0 else port}" if protocol in WITH_PORTS else name


def port_of(service: int | None) -> int:
    """Return a service's port, or -1 if it has none."""
    return (service or 0) % (1 << PORT_BITS) - 1


def parse_service(text: str) -> int:
    name, slash, port = text.strip().lower().partition("/")
    if name == NONE:
        raise HypersumError(f"--service {text!r}: unaddressed packets have none: `query --bytes` lists them")
    numbers = {str(n): n for n in range(256)} | {name: n for n, name in PROTOCOLS.items()}
    is_port = bool(re.fullmatch("[0-9]{1,5}", port)) and int(port) < 1 << 16
    if name not in numbers or not ((is_port or port == NONE) if numbers[name] in WITH_PORTS else not slash):
        raise HypersumError(f"--service {text!r}: name one service, as in tcp/445, udp/53 or icmp")
    return numbers[name] + 1 << PORT_BITS | (int(port) + 1 if is_port else 0)
