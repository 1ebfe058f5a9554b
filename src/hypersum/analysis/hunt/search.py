"""Hunts some days: picks each one's earlier days, and ranks the findings.

journal/hunt-on-the-table.md says why it works as it does.
"""

import dataclasses
import re
from collections import Counter
from collections.abc import Callable, Collection, Hashable, Iterable, Sequence
from contextlib import suppress
from datetime import date
from functools import cache

from msgspec.structs import replace

from hypersum.analysis.hunt.contacts import contacts
from hypersum.analysis.hunt.days import LostTable
from hypersum.analysis.hunt.findings import Direction, Finding, Note, first_id_of, numbered
from hypersum.analysis.hunt.largest import largest, leaders_of
from hypersum.analysis.hunt.one_day import Hunt
from hypersum.analysis.hunt.site import Site
from hypersum.analysis.kept.tap import OfTaps
from hypersum.analysis.reader.caveats import Caveat
from hypersum.analysis.reader.measured import lack_of
from hypersum.analysis.reader.view import View
from hypersum.analysis.shared.notation import range_text
from hypersum.analysis.shared.selection import Filter, Rollup, Selection
from hypersum.analysis.shared.times import hours_text
from hypersum.errors import HypersumError, NotFound
from hypersum.periods import HOURS, day_of, start_s
from hypersum.plan.manifest import Manifest

MAX_FINDINGS = 200  # Of each kind and address family, among the new and among the recurring.
MAX_FOLLOWED = 2000  # A new finding must not rank below a list's worth that were reported long ago.
MAX_GUESSED = 6  # In all, where no earlier day says what is new.
BASELINE_DAYS, MAX_BASELINE_DAYS, MAX_EARLIER_DAYS = 7, 366, 35
MAX_WRITTEN = 200  # Ranges of a set that is written out in each command.

# Findings rank by tier, and then by score.
TALKED, NEW, MAY_BE_HABIT, KNOCKING, LARGEST, RECURRING = range(6)
Ranked = tuple[int, Finding]


def parse_baseline(text: str) -> int:
    found = re.fullmatch(r"([0-9]{1,3})d?", text)
    if not found or int(found[1]) > MAX_BASELINE_DAYS:
        raise HypersumError(f"--baseline {text!r}: give a number of days up to {MAX_BASELINE_DAYS}, as in 7d")
    return int(found[1])


def of_taps(view: View, taps: Sequence[str], baseline_days: int) -> View:
    """Narrow a view for `hunt`. A tap that only the baseline knows has been dead since."""
    if view.known_taps.issuperset(taps):
        return view.of_taps(taps)
    published = [info.day for info in view.source.days()]
    earlier = {old for day in view.selection.days for old in _baseline(day, published, baseline_days)}
    return view.of_taps(taps, expected=View.open(view.source, Selection(tuple(sorted(earlier)))).known_taps)


def _lacks_taps(view: View, day: str) -> bool:
    """Whether neither its table nor its captures have the view's taps."""
    source = view.source
    return (
        isinstance(source, OfTaps)
        and bool(lack_of(view.store.manifest(day), ["taps"]))
        and not source.is_kept(day)
    )


def _baseline(day: str, published: Iterable[str], days: int) -> list[str]:
    return [old for old in published if 0 < (date.fromisoformat(day) - date.fromisoformat(old)).days <= days]


def days_before(days: Collection[str]) -> set[str]:
    """Return the other days that a hunt of these reads, if they are published, with its default baseline."""
    ages = range(1, BASELINE_DAYS + 1)
    return {day_of(start_s(day) // 3600 - len(HOURS) * age) for day in days for age in ages}.difference(days)


def no_findings(view: View) -> str:
    """Return what to say of an empty list. It never calls a time quiet, least of all one that is missing."""
    if view.warnings():
        return "no findings in the packets that are there, but some may be missing: see the caveats above"
    return "no findings so far" if any(map(view.is_unfinished, view.manifests)) else "no findings"


def hunt(
    view: View,
    baseline_days: int = BASELINE_DAYS,
    *,
    site: Site | None = None,
    recurring: bool = True,
    lists_largest: bool = False,
    names_versions: bool = False,
    most: int = MAX_FINDINGS,
    narrowed: Sequence[str] | None = None,
    is_glance: bool = False,
    on_note: Note = lambda _: None,
    on_lack: Note = lambda _: None,
    on_baseline: Note = lambda _: None,
    on_caveat: Callable[[Caveat], object] = lambda _: None,
) -> list[Finding]:
    """Return the findings that touch the view's hours, most notable first.

    Without `recurring`, those that are no news are only counted. With `lists_largest`, a day that has no
    earlier one also gets its widest and heaviest hosts. Earlier days that the view has already looked up
    are taken as it found them, even as missing.

    The findings' commands repeat the view's taps and filter, for which `narrowed` may give the words.
    They name a version that is superseded, or with `names_versions` any.

    `on_note` is told why findings may be missing or wrong, `on_lack` what would make them better, and
    `on_baseline` what was compared and what was left out. `on_caveat` gets the baseline's caveats, whose
    texts are notes too. A glance reads only what each destination received in the newest hours, and finds
    floods and quiet taps.
    """
    view.require_all_links("a hunt can't be run")
    chosen, on_note, site = view.selection, cache(on_note), site or Site()  # Each note once.
    on_lack, on_baseline = cache(on_lack), cache(on_baseline)
    narrowed = _options_of(view.selection.filter, on_note) if narrowed is None else narrowed
    view = view.where(hours=tuple(HOURS), cut=(), rollup=Rollup(), min_packets=1)
    with suppress(NotFound):  # A version that was replaced first never gets its table.
        view = view if chosen.so_far else view.completed()
    newest = {info.day: info.version for info in view.source.days()}
    published = sorted(day for day in {*newest, *view.found} if _is_published(view, day, newest))
    found: dict[str, Ranked] = {}
    opened = view  # Each baseline is opened beside the last, so that all have the same versions.
    for day in sorted(view.selection.days):
        earlier = _baseline(day, published, baseline_days)
        if len(earlier) > MAX_EARLIER_DAYS:
            on_note(f"only the latest {MAX_EARLIER_DAYS} earlier days are compared")
            earlier = sorted(earlier)[-MAX_EARLIER_DAYS:]
        if gone := [old for old in earlier if _lacks_taps(view, old)]:
            on_note(f"{day}: {', '.join(gone)} can't be a baseline for a tap, since captures have expired")
            earlier = [old for old in earlier if old not in gone]
        opened = opened.beside(Selection(tuple(earlier), filter=chosen.filter, taps=chosen.taps))
        if chosen.so_far and baseline_days and (eve := day_of(start_s(day) // 3600 - 1)) not in newest:
            with suppress(NotFound):  # It may still wait for a tap, while its incidents go on.
                days = *earlier[1 - MAX_EARLIER_DAYS :], eve
                opened = opened.beside(Selection(days, so_far=True, filter=chosen.filter, taps=chosen.taps))
        for caveat in opened.notes():  # A follower would repeat one that names a snapshot.
            unpublished = f"{caveat.day} may be incomplete: it is not published, so its snapshot is compared"
            is_snapshot = caveat.kind in ("so_far", "unfinished")
            on_caveat(told := Caveat(caveat.day, "unfinished", unpublished) if is_snapshot else caveat)
            on_note(told.text)
        lasting = _last_ids(found.values())
        own = view.where(days=(day,))  # A command fails if it names a tap that its day lacks.
        version = own.whole(day).version
        if not chosen.so_far and (names_versions or version < newest.get(day, 0)):
            own = own.where(version=version or None)
        taps = [word for tap in view.selection.taps if tap in own.known_taps for word in ("--tap", tap)]
        options = ["--so-far"] if own.selection.so_far else []
        if own.selection.version is not None:
            options = ["--version", str(own.selection.version)]
        # Only a few of a first day's are listed, so only a few need be looked into.
        wanted = most if opened.manifests or not lists_largest else min(most, 4 * MAX_GUESSED)
        lists, notes = (recurring and not is_glance, is_glance, wanted), (on_note, on_lack, on_baseline)
        one = Hunt(own, opened, site, options, [*narrowed, *taps], *lists, *notes)
        for tier, finding in _of_readable(one, chosen.hours_of(day), lists_largest=lists_largest):
            name = lasting.get(first_id_of(finding.id), finding.id)
            if (first := found.get(name)) and first[1].day != day:
                why = f"{first[1].why}; it went on in hours {hours_text(finding.hours)} of {day}"
                score = max(first[1].score, finding.score)  # Most of it may have come after midnight.
                found[name] = first[0], replace(first[1], why=why, score=score)
            else:
                found[finding.id if not first else f"{finding.id} {len(found)}"] = tier, finding
    for name, listed in ("--home", site.home), ("--watch", site.watch):
        if listed is not None and not listed.count():
            on_note(f"{name}: the list has no address")
    if site.home is None:
        on_lack("without --home, only private addresses count as inside")
    return [finding for _, finding in sorted(found.values(), key=_rank)]


def _is_published(view: View, day: str, listed: Collection[str]) -> bool:
    """Go by what the view has found of a day, if it has looked, and else by the store's list."""
    if (found := view.found.get(day)) is None:
        return day in listed
    return isinstance(found, Manifest) and (day in listed or found.version > 0)


def _options_of(by: Filter, on_note: Note) -> list[str]:
    words: list[str] = []
    for name in "src", "dst", "either", "exclude":
        if (chosen := getattr(by, name)) is None or not chosen.count():
            continue
        if chosen.count() > MAX_WRITTEN:
            on_note(f"the set for --{name} is too long to write out: the commands need it as their FILE")
            words += f"--{name}", "@FILE"
        else:
            words += f"--{name}", ",".join(range_text(*ends) for ends in chosen.ranges())
    return words


def _rank(ranked: Ranked) -> tuple[int, float, str]:
    tier, finding = ranked
    return tier, -finding.score, "" if tier == LARGEST else finding.id  # Those keep the order of their lists.


def _last_ids(found: Iterable[Ranked]) -> dict[str, str]:
    """Of an address's incidents, the last is the one that may go on past midnight."""
    ended = sorted((one for _, one in found), key=lambda one: one.hours[-1:])
    return {first_id_of(one.id): one.id for one in ended}


def _short_list(ranked: Sequence[Ranked]) -> list[Ranked]:
    """Keep a few guesses, for which the kinds take turns. A contact or a quiet tap is no guess."""
    counts, turns = Counter[str](), dict[int, int]()
    for at, (_, finding) in enumerate(ranked):
        if finding.kind not in ("contact", "quiet-tap"):
            counts[finding.kind] += 1
            turns[at] = counts[finding.kind]
    cut = set(sorted(turns, key=turns.__getitem__)[MAX_GUESSED:])
    return [own for at, own in enumerate(ranked) if at not in cut]


def _of_readable(one: Hunt, hours: Collection[int], *, lists_largest: bool) -> list[Ranked]:
    """Hunt a day, by the links alone of any days whose tables turn out to be lost."""
    try:
        return _of_day(one, hours, lists_largest=lists_largest, on_note=one.on_note)
    except LostTable as lost:
        side = "view" if lost.day == one.day.name else "past"
        view: View = getattr(one, side)
        known = view.whole(lost.day)
        # A table that has only been replaced isn't lost, and a follower waits for its own day's.
        if view.selection.so_far and (side == "view" or not known.version):
            raise lost.error from None
        if view.store.manifest(lost.day, version=known.version).table != known.table:
            raise lost.error from None
        one.on_note(f"{lost.day}: only its links are compared, since its table can't be read: {lost}")
        view = view.without_table(lost.day, "a part of its table is lost")
    one = dataclasses.replace(one, view=view) if side == "view" else dataclasses.replace(one, past=view)
    return _of_readable(one, hours, lists_largest=lists_largest)


def _of_day(one: Hunt, hours: Collection[int], *, lists_largest: bool, on_note: Note) -> list[Ranked]:
    """Return a day's findings that touch these hours. They are cut only now that they are ranked."""
    day, site, found = one.day.name, one.site, list[tuple[int, Finding, Direction | None]]()
    leaders = leaders_of(one.day, hours) if lists_largest and not one.earlier else {}
    for finding, way in one.findings([*leaders]):
        tier = RECURRING if finding.recurring else NEW
        if tier == NEW and finding.kind == "scan" and way in ("inbound", "external") and not finding.peer:
            tier = KNOCKING
        elif tier == NEW and not one.earlier and finding.kind in ("beacon", "transfer", "change"):
            tier = MAY_BE_HABIT
        found.append((tier, finding, way))
    if site.watch and not one.is_glance:
        found += (
            (TALKED if talks else KNOCKING, own, None) for own, talks in contacts(one, site.watch, on_note)
        )
    counts, kept, dismissed = Counter[str](), list[Ranked](), 0
    for tier, finding, way in sorted(
        found, key=lambda own: (own[1].recurring, not own[1].since, own[1].hours)
    ):
        counts[finding.id] += 1
        finding = replace(finding, id=numbered(finding.id, counts[finding.id]))
        if not set(hours).isdisjoint(finding.hours):
            dismissed += (
                is_known := site.known.dismisses(replace(finding, direction=finding.direction or way))
            )
            kept += [(tier, finding)] * (not is_known)
    if dismissed:
        one.on_baseline(f"{day}: --known dismissed {dismissed:,}")
    listed, ranked, kept = Counter[Hashable](), sorted(kept, key=_rank), []
    if lists_largest and not one.earlier and len(short := _short_list(ranked)) < len(ranked):
        on_note(f"{day}: over {MAX_GUESSED} stand out, and only the strongest of each kind are kept")
        ranked = short
    for tier, finding in ranked:
        listed[key := (finding.kind, finding.recurring, ":" in finding.address)] += 1
        if listed[key] <= one.most:
            kept.append((tier, finding))
        else:
            on_note(f"{day}: over {one.most:,} of a kind stand out, and only the strongest are kept")
    if leaders:
        named = {end for _, finding in kept for end in (finding.address, finding.peer)}
        wide = largest(one.writer, leaders, one.traffic, named)
        kept += ((LARGEST, own) for own in wide if not site.known.dismisses(own))
    return kept
