"""Refuses requests that would otherwise be taken for something that their sender didn't mean."""

from collections.abc import Awaitable, Callable
from typing import Any, TypeVar

import msgspec

from hypersum.errors import HypersumError, Refused
from hypersum.plan.receipt import Ack

T = TypeVar("T")
Read = Callable[[], Awaitable[bytes]]

INTEGERS = range(-(2**63), 2**64)  # What MessagePack can carry between nodes.
# Each takes about 100 bytes to check, however short. The receipt of the largest file has about 100,000.
MAX_VALUES = 2**19
_STRIPPED = "it has no zero bytes or line ends, as after `curl -d`: send it with `curl -T FILE`"


def decode_call(body: bytes, kind: type[T], *, any_size: bool = False) -> T:
    """Decode JSON. A misspelt field is refused at any depth, since its default may be to delete."""
    if not any_size and sum(map(body.count, b",[{")) > MAX_VALUES:
        raise HypersumError(f"the request has over {MAX_VALUES:,} values")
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


def require_whole(content_range: str | None, size: int | None) -> None:
    """A part of a file may well read as a capture that was cut short, and its sender would then delete it."""
    if content_range is not None and not (size and content_range == f"bytes 0-{size - 1}/{size}"):
        raise HypersumError(
            "a request with `Content-Range` has only a part of its body, and nothing of it was taken: "
            "send the whole file, or use `hypersum send`, which resumes a broken upload"
        )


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
            raise type(error)(f"{error}; {_STRIPPED}") from error
        raise
    if stripped and ack.cut_short and not ack.packets:
        raise Refused(f"not one packet can be read, and {_STRIPPED}")
    return ack
