"""A small day with the tiles and the placing of a large one, for `bench.fleet_questions`.

    python -m bench.fleet_day CAPTURES OUT [--workers 214] [--shrunk 150] [--steps 4]

It is a `build` folder, made by the real planner and tasks for so many one-core workers, with tiles that are
`shrunk` times smaller than usual. Each blob names the worker that made it, and its two usual partners.
"""

import argparse
import random
from functools import cache
from pathlib import Path
from unittest.mock import patch

from msgspec.structs import replace

from hypersum.build import build
from hypersum.plan.bands import Shape, Worker
from hypersum.plan.stored import Ref
from hypersum.work.band import lead
from hypersum.work.crew import HERE
from hypersum.work.folder_rounds import FolderRounds


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("captures", type=Path)
    parser.add_argument("out", type=Path)
    for name, default in ("workers", 214), ("shrunk", 150), ("steps", 4):
        parser.add_argument(f"--{name}", type=int, default=default)
    options = parser.parse_args()
    workers = {name: Worker(name, 1) for name in (f"n{n}" for n in range(options.workers))}

    @cache
    def holders(worker: str) -> tuple[str, ...]:
        return worker, *random.Random(worker).sample(sorted(workers.keys() - {worker}), 2)

    def placed(ref: Ref, worker: str) -> Ref:
        return replace(ref, holders=holders(worker)) if ref.holders == (HERE,) else ref

    async def lead_band(self, band):
        async def dispatch(worker, order):
            result = await self._crew.perform(order)
            tiles = (
                replace(t, ref=placed(t.ref, worker), additions=tuple(placed(r, worker) for r in t.additions))
                for t in result.tiles
            )
            return replace(result, tiles=tuple(tiles))

        result = await lead(self._crew, band, dispatch, worker_of=workers.get)
        stored = {
            period: replace(page, tiles=replace(page.tiles, ref=placed(page.tiles.ref, band.team[0].id)))
            for period, page in result.stored.items()
        }
        return replace(result, stored=stored)

    taps = sorted(path for path in options.captures.iterdir() if path.is_dir())
    with (
        patch.multiple(FolderRounds, _workers=lambda _: list(workers.values()), _lead=lead_band),
        patch("hypersum.plan.schedule.SLOW_S", 1e9),
    ):
        for step in range(options.steps):
            some = taps[step :: options.steps]
            print(build(some, options.out, shape=Shape(Shape().tile_cells // options.shrunk)), flush=True)


if __name__ == "__main__":
    main()
