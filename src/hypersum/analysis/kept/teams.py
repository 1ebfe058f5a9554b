"""Share jobs out among some nodes. The reader does so among the leads, and each lead within its team."""

import random
from collections import defaultdict, deque
from collections.abc import Callable, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from functools import partial
from typing import Annotated, Any, ClassVar, TypeVar

from msgspec import Meta

from hypersum.analysis.kept.jobs import Job
from hypersum.analysis.threads import each
from hypersum.errors import Corrupt, DiskFull, HypersumError, NotFound, Unavailable
from hypersum.protocol.jobs import JOBS_PER_CORE, JobSite

R = TypeVar("R")
Cores = Annotated[dict[str, Annotated[int, Meta(ge=1, le=4096)]], Meta(min_length=1)]  # Of each node.
Ask = Callable[[str, Any], Any]  # As `JobSite.ask`.

MAX_REQUESTS = 2048  # At once. Each has a thread and a connection.
ANYWHERE = None
MAX_FULL = 2


class Team:
    def __init__(self, cores: Mapping[str, int], ask: Ask) -> None:
        self.cores, self._ask = cores, ask
        self._silent: dict[str, Unavailable] = {}
        self._full: dict[str, DiskFull] = {}  # They can't write scratch, so others do their jobs.

    def try_all(
        self, jobs: Sequence[tuple[Job[R], str | None]], *, until_failure: bool = False
    ) -> list[R | HypersumError]:
        """Keep every core busy, each with its own node's jobs first and then with those for any node.

        No node takes over another's: sending a piece costs its holder more than reading it.
        """
        results: list[Any] = [None] * len(jobs)
        queues, ended = defaultdict[str | None, deque[int]](deque), False
        for at, (_, node) in enumerate(jobs):
            queues[node].append(at)
        anywhere = queues.pop(ANYWHERE, deque())

        def drain(node: str) -> None:
            nonlocal ended
            for queue in queues.get(node, deque()), anywhere:
                with suppress(IndexError):
                    while not ended and node not in self._silent and node not in self._full:
                        at = queue.popleft()
                        try:
                            results[at] = self._ask(node, jobs[at][0])
                            if isinstance(results[at], DiskFull) and self._passes_over(node, results[at]):
                                anywhere.append(at)
                                return
                            ended |= until_failure and isinstance(results[at], HypersumError)
                        except Unavailable as error:
                            self._silent[node] = error
                            queue.appendleft(at)

        pool = ThreadPoolExecutor(MAX_REQUESTS)
        try:
            while not ended and (drains := self._drains(queues, len(anywhere))):
                list(pool.map(drain, drains))
                for node in self._full:
                    anywhere.extend(queues.pop(node, ()))
        finally:
            ended = True
            pool.shutdown(wait=False, cancel_futures=True)  # After Ctrl-C, closing ends those that run.
        for node, queue in (*queues.items(), (ANYWHERE, anywhere)):
            error = self._silent.get(node) if node else next(iter((self._full | self._silent).values()), None)
            for at in queue:
                results[at] = error
        return results

    def _passes_over(self, node: str, error: DiskFull) -> bool:
        """If many have no room, the result is too large, and more tries would only fill the others."""
        if len(self._full) < max(MAX_FULL, len(self.cores) // 4):
            self._full[node] = error
        return node in self._full

    def _drains(self, queues: Mapping[Any, deque[int]], free_jobs: int) -> list[str]:
        """Name a node for each request at once. No core gets a second free job while another has none."""
        live = {n: cores for n, cores in self.cores.items() if n not in self._silent and n not in self._full}
        turns = [node for node, cores in live.items() for _ in range(cores)]
        own = ([node] * min(JOBS_PER_CORE * cores, len(queues.get(node, ()))) for node, cores in live.items())
        return sum(own, (random.sample(turns, len(turns)) * JOBS_PER_CORE)[:free_jobs])

    def run_all(self, jobs: Sequence[Job[R]], nodes: Sequence[str | None] = ()) -> list[R]:
        """Run each on the node given for it, or anywhere."""
        results = self.try_all(
            list(zip(jobs, nodes or [ANYWHERE] * len(jobs), strict=True)), until_failure=True
        )
        if failure := next((result for result in results if isinstance(result, HypersumError)), None):
            lost = isinstance(failure, NotFound | Corrupt)  # Scratch, with a node that restarted.
            raise Unavailable(f"{failure}: ask again") if lost else failure
        return results  # type: ignore[return-value]


class Forget(Job[None], frozen=True):
    """End a query on this node, and on these. One that doesn't hear it deletes its scratch later."""

    computes: ClassVar[bool] = False
    nodes: tuple[str, ...] = ()

    def run(self, site: JobSite) -> None:
        site.forget()
        each(partial(_tell, site), self.nodes, workers=min(len(self.nodes), MAX_REQUESTS))


def _tell(site: JobSite, node: str) -> None:
    with suppress(Unavailable):
        site.ask(node, Forget())
