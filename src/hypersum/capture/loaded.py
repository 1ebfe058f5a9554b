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
_MARGIN_BYTES = 3 << 19  # More than a guess and a recipe read.
_MOST_RECIPES, _MOST_FAILURES = 2048, 8


def prepared_bytes(size: int) -> int:
    """The most that a piece may take with its recipes. Those of a capture have about 1.7 times its size."""
    return 3 * size + 2 * ROOM_BYTES


def _recipes(codec: str, so_far: Callable[[], memoryview]) -> Iterator[Recipe]:
    """A piece's recipes in their order, and some empty ones. They depend on nothing but the bytes so far."""

    def usable() -> memoryview:
        return without_zeros(so_far())[: -GZIP_END_BYTES if codec == "gzip" else None]

    data, guess, sought = usable(), _loops.zstd_guess, _SOUGHT_BYTES
    if codec == "gzip":
        guess, sought = _loops.gzip_guess, 8 * sought
    at, tables, failures = guess(data, 0, sought), NO_TABLES, 0
    for _ in range(_MOST_RECIPES):
        if at < 0 or failures == _MOST_FAILURES:
            return
        yield (recipe := gzip_recipe(data, at) if codec == "gzip" else zstd_recipe(data, at, tables))
        data = usable()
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
        self._recipes_bytes = 0
        self._recipes: dict[str, tuple[deque[Recipe], Iterator[Recipe]]] = {}

    @cached
    def _data(self) -> memoryview:
        return self._load()

    def _so_far(self) -> Callable[[], memoryview]:
        """It must not refer to this object, or only the garbage collector would free a piece."""
        data = self._data
        return lambda: data

    def _queue(self, codec: str) -> tuple[deque[Recipe], Iterator[Recipe]]:
        """The recipes that are ready, and the rest."""
        if codec not in self._recipes:
            self._recipes[codec] = deque(), _recipes(codec, self._so_far())
        return self._recipes[codec]

    def prepare(self, give_way: Callable[[], object] = lambda: None) -> None:
        """Load the piece, and make recipes until it `is_awaited` or they have taken their share of memory."""
        for codec in "zstd", "gzip":
            ready = self._queue(codec)[0]
            while not self.is_awaited and self._make_next(codec, len(self._data)):
                give_way()
            if ready:
                return

    def _make_next(self, codec: str, size: int) -> Recipe | None:
        """Return None if there is no more, or no room for it beside a piece of this size."""
        ready, rest = self._queue(codec)
        recipe = next(rest, None) if size + self._recipes_bytes < prepared_bytes(size) else None
        if recipe and recipe.data:
            ready.append(recipe)
            self._recipes_bytes += recipe.data.obj.__sizeof__()
        return recipe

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


class ArrivingPiece(LoadedPiece):
    """Its zstd recipes are made while its bytes come. It may be read once all of them have.

    Those of gzip are not, since a carry depends on where they end.
    """

    def __init__(self, size: int) -> None:
        room = self._room = memoryview(_loops.blank(size))
        super().__init__(lambda: room)
        self._arrived, self._made_until = [room[:0]], 0

    def _so_far(self) -> Callable[[], memoryview]:
        arrived = self._arrived
        return lambda: arrived[0]

    def extend(self, block: memoryview) -> None:
        end = (start := len(self._arrived[0])) + len(block)
        self._room[start:end] = block
        self._arrived[0] = self._room[:end]
        while self._made_until + _MARGIN_BYTES <= end and (
            recipe := self._make_next("zstd", len(self._room))
        ):
            self._made_until = recipe.end
