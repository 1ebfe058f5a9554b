"""A fleet of stand-in nodes that a reader can open."""

from collections import Counter
from concurrent.futures import Future
from itertools import pairwise
from types import SimpleNamespace

from msgspec.structs import replace

from hypersum.analysis.jobs.requests import run_job
from hypersum.analysis.reader.sites import Here
from hypersum.analysis.reader.view import View
from hypersum.analysis.shared.selection import Selection
from hypersum.errors import Unavailable
from hypersum.matrix.add import summarize_sum
from hypersum.plan import pages, records
from hypersum.plan.bands import teams_of
from hypersum.plan.manifest import Page
from tests.analysis.stores import Memory

DAY, SCANNER = "2027-01-04", "0.0.0.77"


class Fleet(Memory):
    """Many nodes in one process, which send each other encoded jobs. A day has a band for each team."""

    is_cluster = True

    def __init__(self, nodes, tile_cells):
        super().__init__(tile_cells)
        self.teams = [dict.fromkeys(team, 1) for team in teams_of([f"n{n}" for n in range(nodes)], 4)]
        self.at_hand, self.quiet = {}, set()
        self.links, self.reader, self.dead = set(), Counter(), set()

    def _period(self, inputs):
        whole = super()._period(inputs)
        tiles, bands = pages.read_tiles(self.part, whole), []
        bounds = pairwise(len(tiles) * n // len(self.teams) for n in range(len(self.teams) + 1))
        for team, (first, end) in zip(map(list, self.teams), bounds, strict=True):
            if own := tuple(
                replace(tile, ref=replace(tile.ref, holders=(team[n % len(team)], team[(n + 1) % len(team)])))
                for n, tile in enumerate(tiles[first:end])
            ):
                summary = summarize_sum([self.blobs[int(t.ref.blob)] for t in own], own[0].lo, own[-1].hi)
                page = Page(summary, own)
                part = self._part(records.encode(page))
                bands.append(pages.band_page(page, replace(part, ref=replace(part.ref, holders=(team[-1],)))))
        return replace(whole, page=None, bands=tuple(bands), summary=whole.page)

    def live_teams(self):
        return self.teams

    def roots(self):
        return SimpleNamespace(cores=sum(map(len, self.teams)))

    def run_job(self, _, job, on_reply, *_more):
        reply = self.run_on("n0", job)
        self.reader.update(calls=1, bytes=len(reply))
        self.reader["largest"] = max(self.reader["largest"], len(reply))
        return on_reply(records.encode((200, reply)))

    def run_on(self, node, job):
        def start(other, job, _):
            self.links.add((node, other))
            future = Future()
            if other in self.dead:
                future.set_exception(Unavailable("it is down"))
            else:
                future.set_result(job.decoded(self.run_on(other, job.encoded())))
            return future

        site = Here(self, self.teams)
        site.me, site.node_of, site.start = node, str, start
        site.prompt_teams = [{own: 1 for own in team if own not in self.quiet} for team in self.teams]
        return run_job(job, site)


def opened(store, **options):
    return View.open(store, Selection.parse(DAY, **options))
