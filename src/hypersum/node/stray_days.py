"""A day that can't judge a file's stray times keeps only those out.

The file's other days count it. It isn't acknowledged, so its tap keeps the only copy of the strays. To send
it again adds just those, as if their day had been deleted. See journal/waiting-strays.md.
"""

from collections.abc import Awaitable, Callable

from msgspec.structs import replace

from hypersum.errors import PartlyCounted
from hypersum.plan.offers import Offer, Verdict, stray_days
from hypersum.plan.receipt import Ack, Segment
from hypersum.plan.sharing import MayRepeat

Judge = Callable[[Offer], Awaitable[Verdict]]


async def admit_at_least_in_part(
    segment: Segment, admit: Callable[[Judge], Awaitable[Ack]], judge: Judge
) -> Ack:
    """Raises PartlyCounted if only some of its days have taken it."""
    cause = ""

    async def offer(one: Offer) -> Verdict:
        verdict = await judge(replace(one, without_strays=bool(cause)))
        if not (days := verdict.lacking):
            return verdict
        expired = (
            f"{days[0]} has expired into an archive. To count those too, take it back with "
            f"`hypersum archive {days[0]} --from ARCHIVE`, and send the file again"
        )
        raise PartlyCounted(
            f"it is counted, but for its stray times in {', '.join(days)}: {cause or expired}"
        )

    try:
        return await admit(offer)
    except MayRepeat as error:  # A capture that it must be read against is gone.
        if not stray_days(segment):
            raise
        cause = str(error)
    return await admit(offer)
