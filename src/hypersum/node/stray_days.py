"""A day that has expired keeps only a file's stray times out.

The file's other days count it. It isn't acknowledged, so its tap keeps the only copy of the strays. To send
it again adds just those, as if their day had been deleted. See journal/waiting-strays.md.
"""

from collections.abc import Awaitable, Callable

from hypersum.errors import PartlyCounted
from hypersum.plan.offers import Offer, Verdict


async def require_all_days(judge: Callable[[Offer], Awaitable[Verdict]], offer: Offer) -> Verdict:
    """Return the verdict on an offer. Raises PartlyCounted if only some of its days have taken it."""
    verdict = await judge(offer)
    if days := verdict.lacking:
        raise PartlyCounted(
            f"it is counted, but for its stray times in {', '.join(days)}: {days[0]} has expired into an "
            f"archive. To count those too, take it back with `hypersum archive {days[0]} --from ARCHIVE`, "
            "and send the file again"
        )
    return verdict
