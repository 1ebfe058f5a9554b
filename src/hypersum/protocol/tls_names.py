"""The names in certificates, and the allowance in their dates."""

import ipaddress
import re

from hypersum.errors import HypersumError
from hypersum.protocol.config import host_of

BACKDATE_S = 7 * 86400  # A reader's clock may be this far behind the issuer's.
CONTROL_NAME = "control.hypersum.invalid"  # Only a control machine's certificate has it.


def plain_host(host: str) -> str:
    """Return the one spelling of a machine's name or address."""
    try:
        return str(ipaddress.ip_address(host.strip("[]")))
    except ValueError:
        if not re.fullmatch(r"[a-z0-9_][a-z0-9_.-]{0,252}", name := host.lower()) or CONTROL_NAME in name:
            raise HypersumError(f"{host!r}: give a machine's name or address, with no port") from None
        return name


def key_host(address: str) -> str:
    """Return the host of `host:port`, as a machine's key names it."""
    return plain_host(host_of(address))
