"""The replies to calls that clients make in JSON."""

import asyncio
from collections.abc import Awaitable

import msgspec
from aiohttp import web

from hypersum.errors import Unavailable
from hypersum.protocol import api

JSON = "application/json"


def json_reply(value: object) -> web.Response:
    return web.Response(body=msgspec.json.encode(value), content_type=JSON)


async def in_time(answer: Awaitable[object], *, slow: bool = False) -> web.Response:
    try:
        async with asyncio.timeout(None if slow else api.CALL_S):
            return json_reply(await answer)
    except TimeoutError:
        raise Unavailable("the coordinator doesn't answer: another takes over within seconds") from None
