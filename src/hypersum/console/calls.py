"""The parameters that each of the console's JSON calls takes. docs/console.md says what they mean."""

from hypersum.console.query import Query
from hypersum.errors import HypersumError, NotFound

_PINNED = {"day", "version", "snapshot"}
_SELECTION = _PINNED | {"hour", "tap", "new_since", "skip_missing", "other_side"}
_SELECTION |= {"src", "dst", "either", "exclude", "not_src", "not_dst", "service", "count"}
PARAMETERS = {
    "days": set(),
    "filling": {"day"},
    "pin": _SELECTION | {"with_baseline", "before", "made"},
    "overview": _SELECTION,
    "hourly": _SELECTION,
    "series": _SELECTION | {"each"},
    "heat": _SELECTION | {"rows", "columns"},
    "top": _SELECTION | {"by", "n", "group", "group_src", "group_dst"},
    "stats": _SELECTION | {"group", "group_src", "group_dst"},
    "findings": _SELECTION | {"all", "all_hours"},
    "host": _SELECTION | {"address", "n", "each", "all_hours"},
    "seen": _SELECTION | {"links", "n"},
    "bytes": _SELECTION | {"by", "n", "all_hours"},
    "drill": _SELECTION | {"fields", "proto", "port", "from", "to", "sort", "n"},
    "minutes": _SELECTION - {"src", "either", "exclude", "not_src", "new_since", "service"}
    | {"by", "sort", "n", "from", "to"},
    "changes": _SELECTION | {"only", "n", *(f"against_{name}" for name in _PINNED)},
}


def require_known(call: str, query: Query) -> None:
    """A mistyped filter would otherwise select everything."""
    if call not in PARAMETERS:
        raise NotFound(f"the console has no panel {call[:40]!r}")
    if unknown := sorted(query.keys() - PARAMETERS[call]):
        known = ", ".join(sorted(PARAMETERS[call])) or "none"
        raise HypersumError(f"{call} has no parameter {unknown[0][:40]!r}: it takes {known}")
