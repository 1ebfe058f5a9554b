"""New tokens, and client files that hold them."""

from collections.abc import Sequence
from pathlib import Path
from typing import Literal

import msgspec

from hypersum.client.cluster import Cluster
from hypersum.client.net.proxies import Proxies
from hypersum.errors import HypersumError, Unavailable
from hypersum.paths import exists
from hypersum.protocol import api
from hypersum.protocol.config import save_secret, to_toml
from hypersum.protocol.tokens import new_secret


def create(
    cluster: Cluster,
    name: str,
    role: Literal["tap", "ask", "read", "admin"],
    tap: str | None,
    out: Path | None,
    proxies: Sequence[str] = (),
    lifetime_s: int | None = None,
) -> str:
    """Return a new token's secret, and write a client file with it to `out` if that is given."""
    secret = new_secret(role)
    if out:
        if exists(out):  # It may hold the only copy of another token.
            raise HypersumError(f"{out} exists: name a new file")
        Proxies(proxies)  # It refuses a malformed address.
        config = msgspec.structs.replace(
            cluster.config, token=secret, proxy=tuple(proxies) or cluster.config.proxy, tap=tap or ""
        )
        # First, so that a path that can't be written leaves no token that nobody holds.
        save_secret(out, to_toml(config))
    try:
        cluster.call(api.CreateToken(name, secret, role, tap, lifetime_s))
    except HypersumError as error:
        may_exist = isinstance(error, Unavailable) or api.UNDECIDED in str(error)
        if out and not may_exist:
            out.unlink()
        raise
    return secret
