"""A piece in memory, whose recipes can be made before its carry has come.

Without the carry, nothing says where the piece's first block starts, or even what its codec is. Both are
guessed. A wrong guess only wastes time, since a decoder takes a recipe only if it arrives just at its start.
"""

from collections import deque
from collections.abc import Callable, Iterator

from hypersum.capture.recipes import NO_TABLES, ROOM_BYTES, Recipe, Status, gzip_recipe, zstd_recipe
from hypersum.capture.streams import without_zeros
from hypersum.forks import cached
from hypersum.native import _loops

VIEW_BYTES = 2 << 20  # A decoder's Python runs once for each.
GZIP_END_BYTES = 201 << 10  # More than the last step of `handover_gzip`, which the library must see whole.
_SOUGHT_BYTES = 256 << 10  # Where no block starts within so many, guessing ends.
_MOST_RECIPES, _MOST_FAILURES = 2048, 8


def prepared_bytes(size: int) -> int:
    """The most that a piece may take with its recipes. Those of a capture have about 1.7 times its size."""
    return 3 * size + 2 * ROOM_BYTES


def _recipes(codec: str, piece: memoryview) -> Iterator[Recipe]:
    """A piece's recipes in their order, and some empty ones. They depend on nothing but its bytes."""
    data, guess, sought = without_zeros(piece), _loops.zstd_guess, _SOUGHT_BYTES
    if codec == "gzip":
        data, guess, sought = data[:-GZIP_END_BYTES], _loops.gzip_guess, 8 * sought
    at, tables, failures = guess(data, 0, sought), NO_TABLES, 0
    for _ in range(_MOST_RECIPES):
        if at < 0 or failures == _MOST_FAILURES:
            return
        yield (recipe := gzip_recipe(data, at) if codec == "gzip" else zstd_recipe(data, at, tables))
        if recipe.status == Status.GOES_ON and recipe.end > at:
            at, tables = recipe.end, recipe.tables
        else:
            at, failures = max(recipe.end, at + 1), failures + (recipe.status != Status.ENDED)
            at, tables = guess(data, at, at + sought), NO_TABLES


class LoadedPiece:
    """A stream that lends its bytes without a copy. Their first use calls `load`."""

    def __init__(self, load: Callable[[], memoryview]) -> None:
        self.is_awaited = False  # Any thread may set it, to end `prepare`.
        self._load, self._at = load, 0
        self._recipes: dict[str, tuple[deque[Recipe], Iterator[Recipe]]] = {}

    @cached
    def _data(self) -> memoryview:
        return self._load()

    def _queue(self, codec: str) -> tuple[deque[Recipe], Iterator[Recipe]]:
        """The recipes that are ready, and the rest."""
        if codec not in self._recipes:
            self._recipes[codec] = deque(), _recipes(codec, self._data)
        return self._recipes[codec]

    def prepare(self, give_way: Callable[[], object] = lambda: None) -> None:
        """Load the piece, and make recipes until it `is_awaited` or they have taken their share of memory."""
        room_bytes = prepared_bytes(len(self._data)) - len(self._data)
        for codec in "zstd", "gzip":
            ready, rest = self._queue(codec)
            while not self.is_awaited and room_bytes > 0 and (recipe := next(rest, None)):
                give_way()
                if recipe.data:
                    ready.append(recipe)
                    room_bytes -= recipe.data.obj.__sizeof__()
            if ready:
                return

    def next_recipe(self, codec: str, position: int) -> Recipe | None:
        """The first recipe that starts at this position of the piece, or later. Earlier ones are dropped.

        Those of gzip are made now if need be. The library's state shows which blocks it has read, and a
        carry must not depend on how far `prepare` came.
        """
        ready, rest = self._queue(codec)
        while not (ready and ready[0].start >= position and ready[0].data):
            if ready:
                ready.popleft()
            elif codec == "gzip" and (recipe := next(rest, None)):
                ready.append(recipe)
            else:
                return None
        return ready[0]

    def _take(self, size: int) -> memoryview:
        data = self._data[self._at : self._at + size]
        self._at += len(data)
        return data

    def read(self, _: int) -> memoryview:
        return self._take(VIEW_BYTES)

    def readinto(self, buffer: memoryview) -> int:
        data = self._take(len(buffer))
        buffer[: len(data)] = data
        return len(data)

    def seekable(self) -> bool:
        return True

    def tell(self) -> int:
        return self._at

    def seek(self, offset: int) -> None:
        self._at = offset
