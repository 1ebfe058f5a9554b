"""A node's calls to others, as it stops, and when a name has moved to another machine."""

import asyncio
import socket
import ssl
import tomllib
from functools import partial
from pathlib import Path
from time import monotonic
from unittest.mock import patch

import pytest
from aiohttp import web
from aiohttp.test_utils import RawTestServer
from packaging.requirements import Requirement

from hypersum.errors import Unavailable
from hypersum.node.transport import Peers, first_answer
from hypersum.protocol.messages import ListFolders, Ping


def peers():
    return Peers("127.0.0.1:1", "secret", ssl.create_default_context(), {})


def test_a_call_from_a_node_that_is_stopping_fails_like_any_other():
    async def scenario():
        watching = asyncio.create_task((own := peers()).watch())
        await asyncio.sleep(0)
        watching.cancel()
        await asyncio.wait([watching])
        with pytest.raises(Unavailable, match="stopping"):
            await own.call("127.0.0.1:2", ListFolders())

    asyncio.run(scenario())


def test_a_name_is_looked_up_again_well_before_its_node_is_given_up():
    async def scenario(port):
        watching = asyncio.create_task((own := peers()).watch())
        found = [(socket.AF_INET, socket.SOCK_STREAM, 6, "", ("127.0.0.1", port))]
        with patch("socket.getaddrinfo", return_value=found) as look_up:
            for later_s in 0, 15:
                with (
                    patch("aiohttp.connector.monotonic", lambda later_s=later_s: monotonic() + later_s),
                    pytest.raises(Unavailable),
                ):
                    await own.call(f"replaced.invalid:{port}", ListFolders())
        watching.cancel()
        await asyncio.wait([watching])
        assert look_up.call_count == 2

    with socket.socket() as refusing:
        refusing.bind(("127.0.0.1", 0))
        asyncio.run(scenario(refusing.getsockname()[1]))


def test_a_burst_of_calls_leaves_few_connections_open_and_those_are_used_again(monkeypatch):
    monkeypatch.setattr("hypersum.node.pool.MOST_IDLE", 4)

    async def scenario():
        links, session = set(), peers()._session

        async def answer(request):
            links.add(request.transport)
            await together.wait()
            return web.Response(text="answered")

        async def ask():
            async with session.get(server.make_url("/")) as response:
                return await response.text()

        async with RawTestServer(answer) as server, session:
            for calls, opened in (30, 30), (4, 30), (30, 56):
                together = asyncio.Barrier(calls)
                assert await asyncio.gather(*(ask() for _ in range(calls))) == ["answered"] * calls
                async with asyncio.timeout(60):
                    while sum(not link.is_closing() for link in links) > 4:
                        await asyncio.sleep(0.01)
                assert len(links) == opened

    asyncio.run(scenario())


def test_a_node_that_has_another_secret_is_passed_over_like_an_absent_one(start_cluster):
    async def scenario(cluster):
        context = ssl.create_default_context(cafile=cluster.directory / "ca.pem")
        both = [Peers("", secret, context, {}) for secret in ("another", cluster.config.secret)]
        watching = [asyncio.create_task(one.watch()) for one in both]
        refused, taken = (partial(one.call, cluster.nodes[0].address, Ping()) for one in both)
        try:
            await first_answer([refused, taken], None)
            with pytest.raises(Unavailable, match="only the cluster's nodes"):
                await first_answer([refused], None)
        finally:
            for task in watching:
                task.cancel()
            await asyncio.wait(watching)

    asyncio.run(scenario(start_cluster(1)))


def test_no_aiohttp_is_accepted_that_repeats_half_a_put_or_may_have_another_parser():
    project = tomllib.loads((Path(__file__).parents[2] / "pyproject.toml").read_text())["project"]
    [wanted] = (one for one in map(Requirement, project["dependencies"]) if one.name == "aiohttp")
    assert list(wanted.specifier.filter(["3.14.0", "3.14.3", "3.14.5", "3.15.0"])) == ["3.14.5"]
