"""The replies to calls that clients make in JSON."""

import asyncio
from collections.abc import Awaitable
from typing import TypeVar

import msgspec
from aiohttp import web

from hypersum.errors import Unavailable
from hypersum.protocol import api

T = TypeVar("T")

JSON = "application/json"


def json_reply(value: object) -> web.Response:
    return web.Response(body=msgspec.json.encode(value), content_type=JSON)


async def in_time(answer: Awaitable[object]) -> web.Response:
    return json_reply(await timely(answer))


async def timely(answer: Awaitable[T], *, slow: bool = False) -> T:
    """A `slow` answer may take longer than a call should."""
    try:
        async with asyncio.timeout(None if slow else api.CALL_S):
            return await answer
    except TimeoutError:
        raise Unavailable("the coordinator doesn't answer: another takes over within seconds") from None
