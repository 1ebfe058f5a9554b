"""Go on with a result whose scratch is lost while it is fetched, by making it again in the same order."""

from collections.abc import Callable, Iterator
from typing import Any, TypeVar

from hypersum.errors import Corrupt, NotFound, Unavailable

R = TypeVar("R")
B = TypeVar("B", bound=Any)  # A batch, which has a length and can be sliced.

MAX_LOSSES = 3  # In a row, with nothing new between them.


def resumed(result: R, again: Callable[[], R], fetch: Callable[[R], Iterator[B]]) -> Iterator[B]:
    """Yield each item of a result once, in batches that aren't empty. `again` must give the same result."""
    given = losses = 0
    while True:
        seen = 0
        try:
            for batch in fetch(result):
                if (seen := seen + len(batch)) > given:
                    yield batch if seen - len(batch) == given else batch[given - seen :]
                    given, losses = seen, 0
            return
        except (NotFound, Unavailable, Corrupt) as error:
            if (losses := losses + 1) == MAX_LOSSES:
                raise Unavailable(f"the result keeps being lost on the nodes ({error}): ask again") from None
        result = again()
