"""The console's HTTP server: static pages for anyone, and JSON for the holder of a token.

The token travels in a header and never in a cookie, so another site can't make a browser use it.
"""

import asyncio
import logging
import signal
import ssl
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from hashlib import sha256
from pathlib import Path

import msgspec
from aiohttp import web
from aiohttp.http import HttpProcessingError

from hypersum.analysis.hunt.search import days_before
from hypersum.analysis.hunt.site_files import SiteFiles
from hypersum.analysis.query.groups import Groups
from hypersum.analysis.reader.labels import Labels
from hypersum.analysis.reader.store import open_source
from hypersum.analysis.reader.view import View
from hypersum.analysis.shared.selection import COLUMNS
from hypersum.analysis.shared.services import parse_service
from hypersum.client.cluster import Cluster
from hypersum.console.access import OWN_REFUSED, Access
from hypersum.console.calls import require_known
from hypersum.console.days import Day, days
from hypersum.console.filling import FollowedCluster, filling
from hypersum.console.panels import PANELS, changes, findings, labelled, quantities, ranking, with_caveats
from hypersum.console.pins import Pins, all_hours, identity
from hypersum.console.query import FieldError, Query, in_a_pages_words, is_set, one_of, read, taps_of
from hypersum.console.recent import Recent
from hypersum.errors import Denied, HypersumError
from hypersum.paths import is_file
from hypersum.periods import parse_day
from hypersum.plan.manifest import Manifest
from hypersum.store.source import Source

STATIC = Path(__file__).with_name("static")
KEPT_ANSWERS = 512
KEPT_ANSWER_BYTES = 2**19  # So at most 256 MiB in all.
MAX_QUERY_BYTES = 2**20  # About 60,000 pasted addresses. A browser's link holds twice that.
MAX_HEADER_BYTES = 2**16  # So that a wrong paste in place of a token is refused as any wrong token is.
KEPT_TAP_SUMS = 4  # Each is scratch on the nodes, which all of a page's panels read.
KEPT_LOOKS = 16
LOOK_AGE_S = 1
THREADS = 32
HEADERS = {
    "Content-Security-Policy": "default-src 'self'; base-uri 'none'; frame-ancestors 'none'",
    "X-Content-Type-Options": "nosniff",
    "Referrer-Policy": "no-referrer",
    "Cache-Control": "no-store",
}


class Console:
    def __init__(self, store: Path, labels: Labels, files: SiteFiles | None = None) -> None:
        self._files = files or SiteFiles()
        self._panels: dict[str, Callable[[View, Query], object]] = {
            **PANELS,
            "findings": self._findings,
            "top": partial(ranking, groups=self._groups_of),
            "stats": partial(quantities, groups=self._groups_of),
        }
        self._groups: Recent[Groups] = Recent(KEPT_LOOKS)
        self.access, self._labels = Access(store), labels
        self._followed = FollowedCluster(store) if is_file(store) else open_source(store)
        self._days: Recent[list[Day]] = Recent(KEPT_LOOKS)
        self._fillings: Recent[bytes] = Recent(KEPT_LOOKS)
        self._answers: Recent[bytes] = Recent(KEPT_ANSWERS, lambda answer: len(answer) <= KEPT_ANSWER_BYTES)
        self._pins = Pins()
        self._of_taps: Recent[tuple[Source, dict[str, Manifest]]] = Recent(KEPT_TAP_SUMS)

    def answer(self, token: str, name: str, query: Query) -> bytes:
        source = self.access.admit(token)
        require_known(name, query)
        # All who watch share one look at the cluster.
        moment = time.monotonic() // LOOK_AGE_S if isinstance(source, Cluster) else time.monotonic_ns()

        def look_at_days() -> list[Day]:
            return self._days.get(moment, lambda: days(source))

        if name == "days":
            return msgspec.json.encode(look_at_days())
        if name == "filling":
            day = parse_day(query.get("day", ""))
            return self._fillings.get((day, moment), lambda: self._filling(day))
        wholes = [whole := self._pins.open(source, query)]
        wholes += [self._pins.open_against(whole, query)] if name == "changes" else []
        views = [first := self._narrowed(whole, query)]
        views += [self._narrowed(other, query, first) for other in wholes[1:]]
        if name == "pin":  # A snapshot and its caveats are those of all taps, as a page's findings are.
            groups = [path.name for path in self._labels.paths]
            return msgspec.json.encode(self._pins.pin(whole, query) | {"groups": groups})

        def work_out() -> bytes:
            found = (
                changes(views[0], views[1], query)
                if name == "changes"
                else self._panels[name](views[0], query)
            )
            return msgspec.json.encode(with_caveats(labelled(found, self._labels), views))

        baseline, edition = list[object](), 0
        if name == "findings":  # They depend on earlier days too, and repeat those days' caveats.
            earlier = days_before(whole.asked.days)
            baseline += ((old.day, old.life, old.marks) for old in look_at_days() if old.day in earlier)
            baseline += (info for info in source.days() if info.day in earlier)  # As of now.
            edition = self._files.current().edition
        key = name, list(map(identity, wholes)), sorted(query.items()), baseline, edition
        return self._answers.get(sha256(repr(key).encode()).digest(), work_out)

    def _findings(self, view: View, query: Query) -> object:
        return findings(self._pins.with_baseline(view, query), query, self._files.site)

    def _groups_of(self, name: str) -> Groups:
        """Readers name only the console's own files of labels, and a database's field after a colon."""
        for path in self._labels.paths:
            if name in (path.name, f"{path.name}:asn", f"{path.name}:country"):
                return self._groups.get(name, partial(Groups, str(path.with_name(name))))
        known = ", ".join(path.name for path in self._labels.paths) or "none"
        raise HypersumError(f"the console has no such file of labels: it was started with {known}")

    def _filling(self, day: str) -> bytes:
        try:
            return msgspec.json.encode(filling(self._followed, day))
        except Denied as error:  # The reader's own token is good, so this must not sign them out.
            raise HypersumError(f"{OWN_REFUSED}: {error}") from None

    def _narrowed(self, view: View, query: Query, first: View | None = None) -> View:
        """A comparison's other side has the taps of its `first`, whose source reads the sums of both."""

        def sums(taps: tuple[str, ...]) -> tuple[Source, dict[str, Manifest]]:
            summed = (
                View.open(first.source, view.selection, view.found)
                if first
                else view.of_taps(taps, expected=taps)
            )
            return summed.source, summed.manifests

        def of_taps(text: str) -> View:
            taps = first.selection.taps if first else taps_of(text, view.known_taps)
            view.require_taps(taps, expected=taps if first or is_set(query, "other_side") else ())
            kept = self._of_taps.get(
                (id((first or view).source), repr(identity(view)), taps), partial(sums, taps)
            )
            return view.with_sums(taps, *kept)

        service, column = read(query, "service", parse_service), one_of(query, "count", COLUMNS) or "packets"
        view = view if service is None and column == "packets" else view.completed()
        narrowed = read(query, "tap", of_taps) or view
        narrowed = all_hours(narrowed) if is_set(query, "all_hours") else narrowed
        return narrowed.reading(service=service, column=column)


def make_app(console: Console) -> web.Application:
    async def page(_: web.Request) -> web.FileResponse:
        return web.FileResponse(STATIC / "index.html")

    async def data(request: web.Request) -> web.Response:
        token = request.headers.get("Authorization", "").removeprefix("Bearer").strip()
        try:
            query = await _query_of(request)
            body = await asyncio.to_thread(console.answer, token, request.match_info["name"], query)
        except HypersumError as error:
            field: dict[str, object] = {}
            if isinstance(error, FieldError):
                field = {"field": error.field} | ({"offers": [*error.offers.items()]} if error.offers else {})
            return web.json_response({"error": in_a_pages_words(error), **field}, status=error.status)
        return web.Response(body=body, content_type="application/json")

    async def add_headers(_: web.Request, response: web.StreamResponse) -> None:
        response.headers.update(HEADERS)

    app = web.Application(client_max_size=MAX_QUERY_BYTES)
    app.add_routes([web.get("/", page), web.static("/static", STATIC)])
    app.add_routes(route("/api/{name}", data) for route in (web.get, web.post))
    app.on_response_prepare.append(add_headers)
    return app


async def _query_of(request: web.Request) -> Query:
    """Pages post it, since a pasted list of addresses is too long for a URL."""
    if request.method != "POST":
        if len(request.query) > len(set(request.query)):
            raise HypersumError("a parameter is given twice: separate its values by commas")
        return request.query
    try:
        return msgspec.json.decode(await request.read(), type=dict[str, str])
    except web.HTTPRequestEntityTooLarge:
        raise HypersumError(
            f"the filters are over {MAX_QUERY_BYTES >> 20} MiB: give so long a list to a command, as @FILE"
        ) from None
    except ValueError as error:
        raise HypersumError(f"the request is malformed: {error}") from None


async def serve(
    console: Console, host: str, port: int, tls: ssl.SSLContext | None, on_ready: Callable[[int], None]
) -> None:
    """Serve until SIGINT or SIGTERM. `on_ready` gets the port."""
    loop = asyncio.get_running_loop()
    loop.set_default_executor(ThreadPoolExecutor(THREADS))
    stop = asyncio.Event()
    for number in (signal.SIGINT, signal.SIGTERM):
        loop.add_signal_handler(number, stop.set)
    log = logging.getLogger(__name__)
    log.addFilter(_shorten_bad_request)
    runner = web.AppRunner(
        make_app(console), access_log=None, logger=log, max_field_size=MAX_HEADER_BYTES, shutdown_timeout=1
    )
    await runner.setup()
    try:
        await web.TCPSite(runner, host, port, ssl_context=tls).start()
        on_ready(runner.addresses[0][1])
        await stop.wait()
    finally:
        await runner.cleanup()


def _shorten_bad_request(record: logging.LogRecord) -> bool:
    """Its traceback would quote the request, which may hold a token."""
    if record.exc_info and isinstance(error := record.exc_info[1], HttpProcessingError):
        record.msg, record.args = "a malformed request was refused (%s)", (type(error).__name__,)
        record.exc_info = None
    return True
