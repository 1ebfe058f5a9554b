"""What a column's heading says. It counts only as a whole, so `first_hop` starts no range."""

import re
from functools import lru_cache
from itertools import permutations

_OF_ADDRESS = r"ip(?:v?[46])?|v[46]|address(?:es)?|addr|subnet|network|net|host|range|block|pool|inet6?"
_SIDES = {"src": "src|source", "dst": "dst|dest", "v4": "v4|ip4", "v6": "v6|ip6"}
_SIDE = "src|source|dst|dest(?:ination)?|local|remote"
_LENGTH = "len(?:gth)?|bits|size"
_FIRST = "start(?:ing)?|first|begin|low|min|rangefrom"
_LAST = "end(?:ing)?|stop|last|high|max|rangeto"
_SPAN = "ranges?|spans?"
_OF_RANGE = (
    "dhcp|scope|lease|usable|useable|assignable|available|valid|reserved|excluded|exclusion|static|dynamic"
    "|allocation|vpn|nat|lan|vlan"
)
_NO_RANGE = re.compile(r"hop|seen|login|logon", re.IGNORECASE).search
_OF_PATH = re.compile(
    r"hop|seen|log[io]n|tunnel|link|path|route|node|point|peer|edge|conn|session|flow"
).search
# Only headings made of known words are passed over unweighed, so a word that is missing here loses nothing.
_MEASURE = (
    "packet|pkt|byte|[sd]?port|vlan|hit|score|peer|link|flow|fan|asn|proto|protocol|ttl|hour|day|id"
    "|confidence|severity|priority|risk|rank|seen|attempt|event|alert|request|connection|session"
)
_NOTE = (
    "note|comment|remark|desc|descr|description|reason|message|title|summary|detail|info|reference"
    "|agent|version|date|port|interface"
)
_COUNT = "count|total|num|number|no?"
_ENDS = ("start", "end"), ("start", "stop"), ("begin", "end"), ("first", "last")
_TO = "to", "until", "till", "thru", "through"
_ROUTER = (
    "(?:default|primary|secondary|preferred|alternate)?"
    "(?:(?:gateway|gw|router|via|dns|ntp|wins|resolver)(?:server)?|(?:dhcp|name|time|(?:sys)?log)server)s?[0-9]?"
)
_CALLER, _CALLED = (
    "src|source|client|local|(?:id)?orig|sa?",
    "dst|dest|destination|server|remote|(?:id)?resp|da?",
)
LABELS = ("name", "label", "description", "org", "owner")
_NETWORK = r"(?:(?:sub)?net(?:work)?|prefix|cidr|route|(?:net)?block)s?"


def is_of_addresses(heading: str) -> bool:
    """Whether it shows that its line has the columns' names, and is no title."""
    words = _words(heading).split()
    return any(re.fullmatch(f"(?:{_OF_ADDRESS}|{_SIDE}|prefix|cidr|orig|resp)+s?", word) for word in words)


def is_only_of_addresses(heading: str) -> bool:
    """The same, and it is one word or has no unknown ones, so it is hardly the start of a sentence."""
    return len(heading.split()) == 1 or _says(heading, _OF_ADDRESS)


def may_head_entries(heading: str) -> bool:
    return is_of_addresses(heading) or may_be_first(heading) or is_from(heading)


def is_known(heading: str) -> bool:
    """Whether all of it says what a column beside the addresses holds."""
    return is_extent(heading) or _is_known_measure(heading) or is_count(heading) or heading == "#"


def is_extent(heading: str) -> bool:
    """Whether all of it names something that may say how far an entry reaches."""
    return (
        is_length(heading) or may_be_length(heading) or is_last(heading) or _says(heading, _SPAN, _OF_RANGE)
    )


def may_be_extent(heading: str) -> bool:
    """The same for a word of it."""
    found = re.search(f"prefix|pfx|cidr|mask|{_LENGTH}", _words(heading))
    return (
        bool(found) or is_extent(heading) or is_span(heading) or may_be_size(heading) or may_be_last(heading)
    )


def may_have_extents(header: list[str]) -> bool:
    """The same for any of a table's. A hint of an end, as in `vendor`, needs one of a start."""
    has_start = any(may_be_first(name) or is_from(name) for name in header)
    return any(
        may_be_extent(name) and (has_start or is_extent(name) or not may_be_last(name)) for name in header
    )


def is_span(heading: str) -> bool:
    """Whether its last word says that it gives ranges, and no other says that they are of something else."""
    words = _words(heading)
    is_of_others = re.search(rf"\b(?:{_MEASURE}|{_NOTE}|time)s?\b", words)
    return bool(re.search(rf"\b(?:ip)?(?:{_SPAN})$", words)) and not is_of_others


def is_first(heading: str) -> bool:
    return _says(heading, _FIRST, _OF_RANGE)


def is_last(heading: str) -> bool:
    return _says(heading, _LAST, _OF_RANGE)


def range_name(heading: str) -> str:
    """Return what the two headings of one range have in common."""
    return re.sub(f"{_FIRST}|{_LAST}", "", _words(heading).replace(" ", ""))


def are_ends(first: str, last: str) -> bool:
    """Whether they are one name with two endings, as in `guest_start`. A tunnel has two ends too."""
    first, last = (_words(heading).replace(" ", "") for heading in (first, last))
    for start, end in _ENDS:
        if first.endswith(start) and (name := first.removesuffix(start)) and last == name + end:
            return not _OF_PATH(name)
    return False


def are_from_and_to(first: str, last: str) -> bool:
    """Links are headed so, and ranges too, so such headings never decide."""
    first, last = (_words(heading).replace(" ", "") for heading in (first, last))
    return "from" in first and any(last == first.replace("from", word) for word in _TO)


def may_be_ends(first: str, last: str) -> bool:
    """Whether their words hint at a range."""
    return (may_be_first(first) or is_from(first)) and may_be_last(last)


def are_unrelated(first: str, last: str) -> bool:
    """Whether they say that a row's two addresses are two machines."""
    if any(_says(heading, _ROUTER) or _NO_RANGE(heading) for heading in (first, last)):
        return True
    return are_two_sides(first, last)


def are_two_sides(first: str, last: str) -> bool:
    """Whether they are those of a link, as `src` and `dst` are."""
    return any(_says(a, _CALLER, "h") and _says(b, _CALLED, "h") for a, b in permutations((first, last)))


def may_be_two_sides(first: str, last: str) -> bool:
    """The same, or a word of each says so, as in `src_endpoint`."""
    return are_two_sides(first, last) or any(
        re.search(r"\b(?:src|source|attacker)\b", a)
        and re.search(r"\b(?:dst|dest(?:ination)?|target|victim)\b", b)
        for a, b in permutations((_words(first), _words(last)))
    )


def is_of_any_address(heading: str) -> bool:
    """Whether it says that the column has addresses, and not whose, as `IP` and `ip_from` do."""
    return bool(re.fullmatch(r"(?:ip(?:v?[46])?|addr(?:ess)?)+(?:from)?", _words(heading).replace(" ", "")))


def is_of_traffic(heading: str) -> bool:
    return bool(re.search(r"packet|pkt|byte|\b[sd]?port|proto|flow", _words(heading)))


def is_volume(heading: str) -> bool:
    """Whether it counts traffic. A range may have a `byte limit`."""
    return bool(re.search("packet|pkt|byte", _words(heading))) and _is_known_measure(heading)


def is_note(heading: str) -> bool:
    """Whether its last word says that the addresses in its text are no entries."""
    return bool(re.search(rf"\b(?:{_NOTE})s?$", _words(heading)))


def is_of_bytes(heading: str) -> bool:
    """Whether a word of it says that pairs of hex digits are no IPv6 address under it."""
    kinds = r"mac|eui(?:64)?|ww[np]n?|duid|serial|(?:finger|thumb)print|fp|hash|digest|md5|sha[0-9]*"
    return bool(re.search(rf"\b(?:{kinds})s?\b", _words(heading)))


def mentions_networks(heading: str) -> bool:
    return bool(re.search(rf"\b{_NETWORK}\b", _words(heading)))


def is_of_networks(heading: str, *, alone: bool = False) -> bool:
    """Its last word says what a column holds: `network_ip` is an address. `alone` allows no other word."""
    return bool(re.search(rf"{'^' if alone else '(?:^| )'}{_NETWORK}$", _words(heading)))


def is_of_hosts(heading: str) -> bool:
    """Whether a table with such a column lists machines."""
    return _says(heading, "(?:host|device|server|machine|computer|fqdn|mac)(?:name)?")


def may_be_first(heading: str) -> bool:
    """A word of it says so, though its other words are unknown."""
    found = re.search(r"start|first|begin|\b(?:lo|low(?:er|est)?|min(?:imum)?)\b", _words(heading))
    return is_first(heading) or bool(found and not _NO_RANGE(heading))


def may_be_last(heading: str) -> bool:
    words = "|".join([r"hi|high(?:e\w+)?|upper|max(?:imum)?", *_TO])
    found = re.search(rf"end|last|stop|final|finish|\b(?:{words})\b", _words(heading))
    return is_last(heading) or bool(found and not _NO_RANGE(heading))


def is_from(heading: str) -> bool:
    """Links are headed so, and ranges too."""
    return _says(heading, "from") or "from" in _words(heading).split()


def is_length(heading: str) -> bool:
    kind = "prefix|pfx|cidr|(?:gen|wildcard)?masks?|wildcard|plen|slash"
    return _says(heading, f"(?:{kind})+(?:(?:{_LENGTH})s?)?")


def may_be_length(heading: str) -> bool:
    """A packet has a length too."""
    return _says(heading, f"{_LENGTH}|lengths|subnet")


def may_be_size(heading: str) -> bool:
    """Whether it may give a network's number of addresses."""
    return bool(re.search(r"size|\b(?:hosts|addresses|ips)\b|(?:host|address|ip) count", _words(heading)))


def is_measure(heading: str) -> bool:
    """Whether it names what its numbers are, and that is no network's length or size."""
    words = _words(heading)
    is_of_kind = re.search(" (?:id|port|(?:orig|resp) p|score|packets|bytes|hits)$", words)  # After any word.
    return _is_known_measure(heading) or bool(is_of_kind and not re.search("prefix|pfx|cidr|mask", words))


def _is_known_measure(heading: str) -> bool:
    filler = f"(?:{_COUNT}|{_SIDE}|in|out|sent|received|tcp|udp|orig|resp)"
    pattern = f"{filler}{{0,3}}(?:(?:{_MEASURE})s?{filler}{{0,3}}){{1,3}}"
    return bool(re.fullmatch(pattern, _words(heading).replace(" ", "")))


def is_of_fractions(heading: str) -> bool:
    """Whether `3/8` is a score or a place under it, and no network that is cut short."""
    places = "rack|slot|shelf|unit|bay|room|floor|position|location|rating|grade|ratio|cvss"
    return is_measure(heading) or bool(re.search(rf"\b(?:{places})s?$", _words(heading)))


def is_count(heading: str) -> bool:
    """Its numbers are no lengths, but it doesn't say what they count."""
    return bool(re.fullmatch(f"(?:{_COUNT})s?", _words(heading)))


def is_label(heading: str) -> bool:
    """Its last word says so, as in `Site name`. `org_id` and `geoname_id` don't."""
    return bool(re.search(r"(?:label|name|descr?|description|org|organi[sz]ation|owner)\Z", heading.lower()))


def is_router(heading: str) -> bool:
    """A row's mask is not about such an address."""
    return bool(re.search(r"gateway|gw|router|hop|via|dns|broadcast", heading, re.IGNORECASE))


def sides(heading: str) -> set[str]:
    return {side for side, pattern in _SIDES.items() if re.search(pattern, heading, re.IGNORECASE)}


@lru_cache(1024)
def _words(heading: str) -> str:
    return " ".join(re.findall(r"[a-z0-9]+", re.sub(r"(?<=[a-z])(?=[A-Z])", " ", heading).lower()))


@lru_cache(1024)
def _says(heading: str, pattern: str, also: str = _SIDE) -> bool:
    filler, letters = f"(?:{_OF_ADDRESS}|{_SIDE}|{also}){{0,4}}", re.sub(r"[\W_]", "", heading.lower())
    return bool(re.fullmatch(f"{filler}(?:{pattern}){filler}", letters))
