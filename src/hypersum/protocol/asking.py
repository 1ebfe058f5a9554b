"""`POST /v1/ask`: a question in JSON, which any node answers. docs/asking.md is its contract.

The node hands it to a process of its own release, which reads the cluster as any analyst's program does.
That process gets a *pass*, which stands for the caller's token and is never sent to the caller.
"""

import hashlib
import hmac
from collections import Counter
from typing import Any

from msgspec import Raw, Struct

from hypersum.errors import HypersumError
from hypersum.protocol.config import ClientConfig

ROUTE = "/v1/ask"
PROGRAM = "hypersum.cli.answering"  # It reads an `Errand` as JSON, and writes a status, a space and a body.
MEMORY_BYTES = 400 << 20
TOO_LARGE = (
    f"a node gives a question {MEMORY_BYTES >> 20} MiB of memory, and this needs more: "
    "select less, or run the command on your own machine"
)
_PASS = "pass-"


class Errand(Struct, frozen=True):
    client: ClientConfig
    question: Raw


def without_repeats(fields: list[tuple[str, Any]]) -> dict[str, Any]:
    """Make an object for `json.loads`, which would silently drop the first of two filters with one name."""
    if repeated := [name for name, count in Counter(name for name, _ in fields).items() if count > 1]:
        raise HypersumError(f"the field {repeated[0][:40]!r} is given twice: put its values in one list")
    return dict(fields)


def pass_for(digest: bytes, cluster_secret: str) -> str:
    seal = hmac.new(cluster_secret.encode(), _PASS.encode() + digest, hashlib.sha256)
    return f"{_PASS}{digest.hex()}-{seal.hexdigest()}"


def digest_behind(secret: str, cluster_secret: str) -> bytes | None:
    """Return the digest of the token that a pass stands for, or None if it is no pass."""
    try:
        digest = bytes.fromhex(secret.split("-")[1]) if secret.startswith(_PASS) else b""
    except ValueError:
        return None
    is_sealed = digest and hmac.compare_digest(
        secret.encode(errors="replace"), pass_for(digest, cluster_secret).encode()
    )
    return digest if is_sealed else None
