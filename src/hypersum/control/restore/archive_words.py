"""What a restore keeps of all that its histories have noted for archives. No I/O."""

from collections.abc import Mapping, Sequence
from contextlib import suppress

from msgspec import DecodeError

from hypersum.control.state.archive_records import HOME, RUNS, VERSIONS, joined_runs, joined_versions
from hypersum.plan import records
from hypersum.plan.day import Day
from hypersum.store import layout

Entries = Mapping[str, bytes]


def joined_words(histories: Sequence[Entries], common: Entries, merged: Entries) -> dict[str, bytes]:
    """Return the records on which the histories differ. `merged` has the days as the restore leaves them."""

    def versions_in(entries: Entries, key: str) -> tuple[bytes | None, Day]:
        data = entries.get(layout.day_key(name := key.removeprefix(VERSIONS)))
        return entries.get(key), records.decode(data, Day) if data else Day(name)

    found = dict[str, bytes]()
    if not histories[1:]:
        return found
    if homes := [one[HOME] for one in histories if one.get(HOME) not in (None, common.get(HOME))]:
        found[HOME] = homes[0]
    if runs := [one[RUNS] for one in histories if RUNS in one]:
        found[RUNS] = joined_runs(runs)
    for key in (key for key in merged if key.startswith(VERSIONS)):
        if len({one.get(key) for one in histories}) > 1:
            with suppress(DecodeError, UnicodeDecodeError):  # Such a day stays just as it is.
                own = [versions_in(one, key) for one in histories]
                found[key] = joined_versions(own, versions_in(common, key), versions_in(merged, key)[1])
    return found
