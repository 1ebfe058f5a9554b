"""What an export records of where it came from, so that it can be cited, repeated and read back."""

import re
from collections.abc import Iterable
from hashlib import sha256

import msgspec
from msgspec.structs import asdict

from hypersum.analysis.reader.caveats import Caveat
from hypersum.analysis.reader.view import View
from hypersum.analysis.shared.addresses import Addresses
from hypersum.analysis.shared.notation import range_text
from hypersum.analysis.shared.selection import Rollup, Selection, parse_lengths
from hypersum.analysis.shared.services import service_text
from hypersum.analysis.shared.times import hours_text
from hypersum.matrix.table import COLUMNS

MAX_LISTED_RANGES = 1000
CAVEATS_KEY = "hypersum.caveats"  # In the metadata of Parquet and Arrow.
REST_SUFFIX = ".rest.csv"
GRB_MARK = "hypersum: index = numeric IPv4 address."
MTX_MARK = "Index = numeric IPv4 address + 1."
_REST_NOTE = f"IPv6 and unaddressed packets are in the {REST_SUFFIX} file."
UNIT_NOTES = {"bytes": "All counts are wire bytes."} | {at: f"All counts are {at}." for at in COLUMNS[2:]}
D4M_MARK = "hypersum,"
_DIGEST_NOTE = "Its SHA-256 is"


def metadata(view: View, *, anonymized: bool) -> dict[str, str]:
    """Return Parquet's key-value pairs. With several days, `version` lists one for each, in order."""
    chosen = view.selection
    sets = {name: keys for name, keys in asdict(chosen.filter).items() if keys is not None}
    selection = {
        "hour": hours_text(chosen.hours),
        # The selection names real addresses.
        **{name: "withheld" if anonymized else _listed(keys) for name, keys in sets.items()},
        "rollup_src": str(chosen.rollup.src),
        "rollup_dst": str(chosen.rollup.dst),
        "min_packets": chosen.min_packets,
        "so_far": chosen.so_far,
        **({"tap": list(chosen.taps)} if chosen.taps else {}),
        **({"service": service_text(chosen.service)} if chosen.service is not None else {}),
        **({"new_since": view.earlier.selection.range_text} if view.earlier else {}),
    }
    gaps, overlaps = (_by_day(view.notes(), name) for name in ("gaps", "overlaps"))
    return {
        "hypersum.day": chosen.range_text,
        "hypersum.version": ",".join(str(manifest.version) for manifest in view.manifests.values()),
        "hypersum.selection": msgspec.json.encode(selection).decode(),
        "hypersum.anonymized": "true" if anonymized else "false",
        CAVEATS_KEY: msgspec.json.encode(view.caveats()).decode(),
        **({"hypersum.gaps": msgspec.json.encode(gaps).decode()} if gaps else {}),
        **({"hypersum.overlaps": msgspec.json.encode(overlaps).decode()} if overlaps else {}),
    }


def _by_day(caveats: Iterable[Caveat], name: str) -> dict[str, dict[str, list[tuple[int, int]]]]:
    """A day has two caveats of a kind if `--new-since` reaches into it."""
    found = dict[str, dict[str, list[tuple[int, int]]]]()
    for caveat in caveats:
        for tap, spans in getattr(caveat, name).items():
            found.setdefault(caveat.day, {}).setdefault(tap, []).extend(spans)
    return found


def d4m_label(chosen: Selection) -> str:
    """Triples have no header, so unless they hold all packets, a first one with the value 0 says what."""
    of_service = "" if chosen.service is None else f" of {service_text(chosen.service)}"
    return (
        "" if chosen.column == "packets" and not of_service else f"{D4M_MARK}{chosen.column}{of_service},0\n"
    )


def index_notes(chosen: Selection, other_packets: int, rest_digest: str) -> list[str]:
    """An index by number doesn't show that it stands for a prefix, nor that some cells have none."""
    rollup = chosen.rollup
    notes = [] if rollup == Rollup() else [f"hypersum --rollup-src {rollup.src} --rollup-dst {rollup.dst}"]
    notes += [UNIT_NOTES[chosen.column]] if chosen.column in UNIT_NOTES else []
    notes += [] if chosen.service is None else [f"Only the service {service_text(chosen.service)}."]
    return notes + [f"{other_packets} {_REST_NOTE} {_DIGEST_NOTE} {rest_digest}."] * bool(other_packets)


def is_own(data: bytes) -> bool:
    """Whether the notes are hypersum's. A `grb` of 0.5.0 or before may have none."""
    return any(mark.encode() in data for mark in (GRB_MARK, MTX_MARK, _REST_NOTE, "hypersum --rollup-src"))


def noted_rest(data: bytes) -> int:
    """Return how many packets are in the file beside it."""
    found = re.search(f"([0-9]+) {re.escape(_REST_NOTE)}".encode(), data)
    return int(found[1]) if found else 0


def noted_digest(data: bytes) -> str:
    """Return the SHA-256 of the file beside it. Exports of 0.5.0 or before have none."""
    found = re.search(f"{_DIGEST_NOTE} ([0-9a-f]{{64}})".encode(), data)
    return found[1].decode() if found else ""


def noted_unit(data: bytes) -> str:
    """Return what a matrix counts."""
    return next((unit for unit, note in UNIT_NOTES.items() if note.encode() in data), "packets")


def noted_rollup(data: bytes) -> Rollup:
    found = re.search(rb"hypersum --rollup-src ([0-9,]+) --rollup-dst ([0-9,]+)", data)
    return Rollup(*(parse_lengths(end.decode()) for end in found.groups())) if found else Rollup()


def _listed(keys: Addresses) -> object:
    if keys.count() <= MAX_LISTED_RANGES:
        return [range_text(*entry) for entry in keys.ranges()]
    return {"ranges": keys.count(), "sha256": sha256(keys.joined()).hexdigest()}
