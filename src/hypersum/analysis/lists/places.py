"""Where headings stand in their line, and what that shows of a row that is lined up under them."""

import re
from itertools import pairwise

from hypersum.analysis.lists.words import starts_with_address

_RUN = re.compile(r"\S+(?:\s\S+)*")  # Words with no wide gap between them.
_QUOTED = re.compile(r'^"([^"]*)"$')


class Places:
    def __init__(self, line: str, header: list[str]) -> None:
        self._spans, line, end = list[tuple[int, int]](), line.expandtabs(), 0
        for name in header:
            start = line.find(name, end)
            self._spans.append((start, end := start + len(name)))
        self.are_lined_up = len(_RUN.findall(line)) > 1 and all(0 <= a < b for a, b in self._spans)

    def cells(self, line: str) -> list[str]:
        """Cut at wide gaps, if each heading then has one cell that starts or ends where it does."""
        runs = [*_RUN.finditer(line := line.expandtabs())]
        if len(runs) != len(self._spans) or not all(_is_one_cell(run[0]) for run in runs):
            return []
        limits = [*(start for start, _ in self._spans[1:]), len(line)]
        for run, (start, end), limit in zip(runs, self._spans, limits, strict=True):
            if (run.start() != start and run.end() != end) or run.end() > limit:
                return []
        return [_QUOTED.sub(r"\1", run[0]) for run in runs]

    def texts(self, line: str, count: int) -> list[str]:
        """Return what stands under the first headings, unless that splits a word or joins cells.

        The last heading's text has no end, and is left out.
        """
        line, starts = line.expandtabs(), [start for start, _ in self._spans[1 : count + 1]]
        texts = [line[start:end].strip() for start, end in pairwise([0, *starts])]
        is_clean = not any(line[start - 1 : start].strip() and line[start:] for start in starts)
        return texts if is_clean and all(map(_is_one_cell, texts)) else []


def _is_one_cell(text: str) -> bool:
    words = text.split()
    return len(words) < 2 or (bool(_RUN.fullmatch(text)) and not any(map(starts_with_address, words)))
