"""The addresses from which a tap's own uploads may come."""

import json
import subprocess
import sys
from collections.abc import Collection, Iterator
from contextlib import suppress
from ipaddress import IPv6Address, ip_address
from pathlib import Path

from hypersum.errors import HypersumError

SOCKETS = Path("/proc/net/tcp"), Path("/proc/net/tcp6")


def assigned() -> list[str]:
    """Return those of all interfaces, since a mirror may carry another one's traffic. The likeliest lead."""
    try:
        done = subprocess.run(["ip", "-json", "address"], capture_output=True, check=False)
    except FileNotFoundError:
        raise HypersumError("`ip` is not installed: install iproute2, or put it on PATH") from None
    if done.returncode:
        raise HypersumError(f"`ip address` failed: {done.stderr.decode(errors='replace').strip()}")
    links = (link.get("addr_info", ()) for link in json.loads(done.stdout))
    ranked = ((own["scope"] != "global", at, own["local"]) for link in links for at, own in enumerate(link))
    return [address for *_, address in sorted(ranked)]


def connected_to(ports: Collection[int]) -> Iterator[str]:
    """Yield those that have a TCP connection to one of these ports."""
    for table in SOCKETS:
        with suppress(FileNotFoundError):  # IPv6 may be turned off.
            for _, local, remote, _ in (
                line.split(maxsplit=3) for line in table.read_text().splitlines()[1:]
            ):
                if int(remote[-4:], 16) in ports:
                    words = (int(local[at : at + 8], 16) for at in range(0, local.index(":"), 8))
                    own = ip_address(b"".join(word.to_bytes(4, sys.byteorder) for word in words))
                    yield str((isinstance(own, IPv6Address) and own.ipv4_mapped) or own)
