"""Refuses requests that would otherwise be taken for something that their sender didn't mean."""

from collections.abc import Awaitable, Callable
from typing import Any, TypeVar

import msgspec

from hypersum.errors import HypersumError, Refused
from hypersum.plan.receipt import Ack

T = TypeVar("T")
Read = Callable[[], Awaitable[bytes]]

INTEGERS = range(-(2**63), 2**64)  # What MessagePack can carry between nodes.
_STRIPPED = "it has no zero bytes or line ends, as after `curl -d`: send it with `curl -T FILE`"


def decode_call(body: bytes, kind: type[T]) -> T:
    """Decode JSON. A misspelt field is refused at any depth, since its default may be to delete."""
    try:
        call = msgspec.json.decode(body or b"{}", type=kind)
        _check(msgspec.json.decode(body or b"{}"), call, "$")
    except (RecursionError, UnicodeError) as error:
        raise HypersumError(f"the request is malformed: {error}") from None
    return call


def _check(given: Any, decoded: Any, at: str) -> None:
    if isinstance(given, int) and given not in INTEGERS:
        raise HypersumError(f"the request is malformed: the integer at `{at}` doesn't fit in 64 bits")
    if isinstance(given, list) and isinstance(decoded, msgspec.Struct):
        decoded = msgspec.structs.astuple(decoded)
    if isinstance(given, list):
        for index, (item, decoded_item) in enumerate(zip(given, decoded, strict=False)):
            _check(item, decoded_item, f"{at}[{index}]")
    elif isinstance(given, dict):
        fields = msgspec.structs.asdict(decoded) if isinstance(decoded, msgspec.Struct) else decoded
        for name, item in given.items():
            if name not in fields and isinstance(decoded, msgspec.Struct):
                known = f"the fields are {', '.join(fields)}" if fields else "it takes none"
                raise HypersumError(f"the request has an unknown field `{at}.{name[:100]}`: {known}")
            _check(item, fields.get(name), f"{at}.{name[:100]}")


async def unless_stripped(upload: Callable[[Read], Awaitable[Ack]], read: Read) -> Ack:
    """Upload a body, but don't take what `curl -d` leaves of a file for a capture that was cut early."""
    stripped: bool | None = None

    async def watched() -> bytes:
        nonlocal stripped
        chunk = await read()
        if chunk and stripped is not False:
            stripped = not any(byte in chunk for byte in b"\0\r\n")
        return chunk

    try:
        ack = await upload(watched)
    except Refused as error:
        if stripped:
            raise Refused(f"{error}; {_STRIPPED}") from error
        raise
    if stripped and ack.cut_short and not ack.packets:
        raise Refused(f"not one packet can be read, and {_STRIPPED}")
    return ack
