"""The console's HTTP server: static pages for anyone, and JSON for the holder of a token.

The token travels in a header and never in a cookie, so another site can't make a browser use it.
"""

import asyncio
import signal
import ssl
import threading
import time
from collections import OrderedDict
from collections.abc import Callable, Hashable
from concurrent.futures import Future, ThreadPoolExecutor
from dataclasses import replace
from pathlib import Path
from typing import Generic, TypeVar

import msgspec
from aiohttp import web

from hypersum.analysis.selection import Selection
from hypersum.analysis.store import open_source
from hypersum.analysis.view import View
from hypersum.console.access import Access
from hypersum.console.filling import FollowedCluster, days, filling
from hypersum.console.panels import PANELS, Query
from hypersum.errors import HypersumError, NotFound
from hypersum.periods import parse_day
from hypersum.plan.manifest import Manifest
from hypersum.store.source import Source

T = TypeVar("T")

STATIC = Path(__file__).with_name("static")
KEPT_ANSWERS = 512  # At most 80 kB each.
KEPT_SNAPSHOTS = 16  # With their pages, a few megabytes each.
KEPT_FILLINGS = 8
FILLING_AGE_S = 2
THREADS = 32
HEADERS = {
    "Content-Security-Policy": "default-src 'self'; base-uri 'none'; frame-ancestors 'none'",
    "X-Content-Type-Options": "nosniff",
    "Referrer-Policy": "no-referrer",
    "Cache-Control": "no-store",
}


class Recent(Generic[T]):
    """The latest results. Callers who want one that is under way wait for it, and a failure isn't kept."""

    def __init__(self, size: int) -> None:
        self._size = size
        self._results: OrderedDict[Hashable, Future[T]] = OrderedDict()
        self._lock = threading.Lock()

    def get(self, key: Hashable, make: Callable[[], T]) -> T:
        mine: Future[T] = Future()
        with self._lock:
            result = self._results.setdefault(key, mine)
            self._results.move_to_end(key)
            if len(self._results) > self._size:
                self._results.popitem(last=False)
        if result is mine:
            try:
                mine.set_result(make())
            except Exception as error:
                with self._lock:
                    self._results.pop(key, None)
                mine.set_exception(error)
        return result.result()


class Console:
    def __init__(self, store: Path) -> None:
        self.access = Access(store)
        self._followed = open_source(store) if store.is_dir() else FollowedCluster(store)
        self._fillings: Recent[bytes] = Recent(KEPT_FILLINGS)
        self._answers: Recent[bytes] = Recent(KEPT_ANSWERS)
        self._snapshots: Recent[View] = Recent(KEPT_SNAPSHOTS)

    def answer(self, token: str, name: str, query: Query) -> bytes:
        source = self.access.source(token)
        if name == "days":
            return msgspec.json.encode(days(source))
        if name == "filling":
            source.days()  # This has the token checked. All who watch then share one look at the day.
            day = parse_day(query.get("day", ""))
            moment = (day, time.monotonic() // FILLING_AGE_S)
            return self._fillings.get(moment, lambda: msgspec.json.encode(filling(self._followed, day)))
        view = self._open(source, query)  # This reads from the store, and so has the token checked.
        (manifest,) = view.manifests.values()
        if name == "pin":
            shown = {"day": manifest.day, "version": manifest.version, "files": manifest.cutoff}
            return msgspec.json.encode(
                shown | {"snapshot": _snapshot_id(manifest), "caveats": view.caveats()}
            )
        if name not in PANELS:
            raise NotFound(f"the console has no panel {name!r}")
        # Findings depend on earlier days too.
        baseline = tuple(source.days()) if name == "findings" else ()
        key = (name, _snapshot_id(manifest), tuple(sorted(query.items())), baseline)
        return self._answers.get(key, lambda: msgspec.json.encode(PANELS[name](view, query)))

    def _open(self, source: Source, query: Query) -> View:
        version = query.get("version", "")
        if version not in ("", "so-far") and not (version.isdecimal() and len(version) < 19):
            raise HypersumError(f"{version[:40]!r} is not a version: use a number, or so-far")
        src, dst, either, exclude = (
            [query[name]] if query.get(name) else None for name in ("src", "dst", "either", "exclude")
        )
        day = parse_day(query.get("day", ""))
        selection = Selection.parse(
            day,
            hour=query.get("hour") or None,
            src=src,
            dst=dst,
            either=either,
            exclude=exclude,
            so_far=version == "so-far",
            version=int(version) if version.isdecimal() else None,
        )
        newest = View.open(source, selection)
        newest_id = _snapshot_id(newest.manifests[day])
        # A snapshot has no number to ask the store for, so a page's panels find theirs here.
        wanted = query.get("snapshot", newest_id)

        def first_seen() -> View:
            if wanted != newest_id:
                raise NotFound(f"{day}: this page's snapshot has been replaced: reload the page")
            return newest

        return replace(self._snapshots.get((day, wanted), first_seen), source=source, selection=selection)


def make_app(console: Console) -> web.Application:
    async def page(_: web.Request) -> web.FileResponse:
        return web.FileResponse(STATIC / "index.html")

    async def data(request: web.Request) -> web.Response:
        token = request.headers.get("Authorization", "").removeprefix("Bearer ")
        try:
            body = await asyncio.to_thread(console.answer, token, request.match_info["name"], request.query)
        except HypersumError as error:
            return web.json_response({"error": str(error)}, status=error.status)
        return web.Response(body=body, content_type="application/json")

    async def add_headers(_: web.Request, response: web.StreamResponse) -> None:
        response.headers.update(HEADERS)

    app = web.Application()
    app.add_routes([web.get("/", page), web.get("/api/{name}", data), web.static("/static", STATIC)])
    app.on_response_prepare.append(add_headers)
    return app


async def serve(
    console: Console, host: str, port: int, tls: ssl.SSLContext | None, on_ready: Callable[[int], None]
) -> None:
    """Serve until SIGINT or SIGTERM. `on_ready` gets the port."""
    loop = asyncio.get_running_loop()
    loop.set_default_executor(ThreadPoolExecutor(THREADS))
    stop = asyncio.Event()
    for number in (signal.SIGINT, signal.SIGTERM):
        loop.add_signal_handler(number, stop.set)
    runner = web.AppRunner(make_app(console), access_log=None, shutdown_timeout=1)
    await runner.setup()
    try:
        await web.TCPSite(runner, host, port, ssl_context=tls).start()
        on_ready(runner.addresses[0][1])
        await stop.wait()
    finally:
        await runner.cleanup()


def _snapshot_id(manifest: Manifest) -> str:
    return f"{manifest.day}.{manifest.version}.{manifest.cutoff}.{manifest.created_s}"
