"""Hunts a day: surveys it against the earlier ones, makes incidents of the events, and ranks them.

journal/hunt-rules.md states each rule.
"""

import re
from collections import Counter
from collections.abc import Collection, Hashable, Iterable, Iterator, Mapping, Sequence
from contextlib import suppress
from dataclasses import dataclass
from datetime import date
from functools import cache
from itertools import chain

from msgspec.structs import replace

from hypersum.analysis.addresses import Addresses
from hypersum.analysis.hunt.beacons import with_habits
from hypersum.analysis.hunt.common import bars, without_replies
from hypersum.analysis.hunt.contacts import contacts
from hypersum.analysis.hunt.events import (
    MAX_EARLIER_DAYS,
    MAX_EVENTS,
    MIN_DAYS,
    Event,
    Frame,
    near,
)
from hypersum.analysis.hunt.findings import Finding, Writer, as_told, first_id_of, kind_of, numbered
from hypersum.analysis.hunt.glance import URGENT, Lookout
from hypersum.analysis.hunt.history import History, Note, calendar
from hypersum.analysis.hunt.incidents import causes, one_each
from hypersum.analysis.hunt.largest import largest
from hypersum.analysis.hunt.ordinary import FULL_SHARE, day_growth, ordinary_hours
from hypersum.analysis.hunt.site import Site
from hypersum.analysis.hunt.stretches import in_stretches
from hypersum.analysis.hunt.taps import may_hide, tap_outages
from hypersum.analysis.hunt.transfers import transfers
from hypersum.analysis.hunt.volumes import with_volumes
from hypersum.analysis.kept.tap import OfTaps
from hypersum.analysis.notation import range_text
from hypersum.analysis.selection import Filter, Rollup, Selection
from hypersum.analysis.threads import each
from hypersum.analysis.times import days_text, hours_text
from hypersum.analysis.view import View
from hypersum.errors import HypersumError, NotFound
from hypersum.periods import HOURS, WHOLE_DAY, day_of, start_s
from hypersum.plan.manifest import Manifest

MAX_FINDINGS = 200  # Of each kind and address family, among the new and among the recurring.
MAX_FOLLOWED = 2000  # A new finding must not rank below a list's worth that were reported long ago.
FIRST_EVENTS = 3 * MAX_FINDINGS  # Of each class. More are asked for only if the list has room for them.
BASELINE_DAYS, MAX_BASELINE_DAYS = 7, 366
MAX_WRITTEN = 200  # Ranges of a set that is written out in each command.
ARRIVAL_S = 900  # What an hour's last files get to arrive, before their absence means anything.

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
    lookout: Lookout | None = None,
    is_glance: bool = False,
    on_note: Note = lambda _: None,
    on_lack: Note = lambda _: None,
    on_baseline: Note = lambda _: None,
) -> list[Finding]:
    """Return the findings that touch the view's hours, most notable first.

    Without `recurring`, those that are no news are only counted. With `lists_largest`, a day that has no
    earlier one also gets its widest and heaviest hosts. Earlier days that the view has already looked up
    are taken as it found them, even as missing.

    The findings' commands repeat the view's taps and filter, for which `narrowed` may give the words.
    They name a version that is superseded, or with `names_versions` any.

    `on_note` is told why findings may be missing or wrong, `on_lack` what would make them better, and
    `on_baseline` what was compared and what was left out. A follower gives each hunt the same `lookout`,
    and may then ask for a glance.
    """
    view.require_all_links("a hunt can't be run")
    chosen, on_note, site = view.selection, cache(on_note), site or Site()  # Each note once.
    narrowed = _options_of(view.selection.filter, on_note) if narrowed is None else narrowed
    view = view.where(hours=tuple(HOURS), cut=(), rollup=Rollup(), min_packets=1)
    newest = {info.day: info.version for info in view.source.days()}
    published = sorted(day for day in {*newest, *view.found} if _is_published(view, day, newest))
    found: dict[str, Ranked] = {}
    opened = view  # Each baseline is opened beside the last, so that all have the same versions.
    for day in sorted(view.selection.days):
        hours, notes = set(chosen.hours_of(day)), (on_note, cache(on_lack), cache(on_baseline))
        lists = recurring and not is_glance, lists_largest
        search = _Search(site, hours, *lists, most, lookout or Lookout(), is_glance, *notes)
        earlier = _baseline(day, published, baseline_days)
        if len(earlier) > MAX_EARLIER_DAYS:
            on_note(f"only the latest {MAX_EARLIER_DAYS} earlier days are compared")
            earlier = sorted(earlier)[-MAX_EARLIER_DAYS:]
        if isinstance(view.source, OfTaps) and (gone := [d for d in earlier if not view.source.is_kept(d)]):
            on_note(f"{day}: {', '.join(gone)} can't be a baseline for a tap, since captures have expired")
            earlier = [old for old in earlier if old not in gone]
        opened = opened.beside(Selection(tuple(earlier), filter=chosen.filter, taps=chosen.taps))
        if chosen.so_far and baseline_days and (eve := day_of(start_s(day) // 3600 - 1)) not in newest:
            with suppress(NotFound):  # It may still wait for a tap, while its incidents go on.
                days = *earlier[1 - MAX_EARLIER_DAYS :], eve
                opened = opened.beside(Selection(days, so_far=True, filter=chosen.filter, taps=chosen.taps))
        for caveat in opened.notes():  # A follower would repeat one that names a snapshot.
            unpublished = f"{caveat.day} may be incomplete: it is not published, so its snapshot is compared"
            on_note(unpublished if caveat.kind in ("so_far", "unfinished") else caveat.text)
        lasting = _last_ids(found.values())
        own = view.where(days=(day,))  # A command fails if it names a tap that its day lacks.
        version = own.whole(day).version
        if not chosen.so_far and (names_versions or version < newest.get(day, 0)):
            own = own.where(version=version or None)
        taps = [word for tap in view.selection.taps if tap in own.known_taps for word in ("--tap", tap)]
        for tier, finding in search.day(
            own, opened, [*narrowed, *taps], MAX_EVENTS if is_glance else FIRST_EVENTS
        ):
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
    return with_volumes(view, [finding for _, finding in sorted(found.values(), key=_rank)])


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


def _in_order(found: Iterable[Ranked]) -> Iterator[Ranked]:
    """Number a day's findings that have one id."""
    counts = Counter[str]()
    for tier, one in sorted(found, key=lambda ranked: (ranked[1].recurring, ranked[1].hours)):
        counts[one.id] += 1
        yield tier, replace(one, id=numbered(one.id, counts[one.id]))


def _last_ids(found: Iterable[Ranked]) -> dict[str, str]:
    """Of an address's incidents, the last is the one that may go on past midnight."""
    ended = sorted((one for _, one in found), key=lambda one: one.hours[-1:])
    return {first_id_of(one.id): one.id for one in ended}


def _with_peers(history: History, events: Sequence[Event]) -> list[Event]:
    divided = each(history.with_peer, [event for event in events if event.lacks_peer])
    return [*chain(*divided), *(event for event in events if not event.lacks_peer)]


def _without_echoes(writer: Writer, events: Sequence[Event]) -> list[Event]:
    """Keep one end of each transfer and no replies, and mark the habits."""
    links = transfers(writer.history, (event for event in events if event.is_transfer))
    others = without_replies([event for event in events if not event.is_transfer], writer.has_home)
    return with_habits([*links, *others], writer.history.frame)


@dataclass
class _Search:
    site: Site
    hours: set[int]
    lists_recurring: bool
    lists_largest: bool
    most: int
    lookout: Lookout
    is_glance: bool
    on_note: Note
    on_lack: Note
    on_baseline: Note
    has_more: bool = False  # The last survey left some events out.

    def day(self, view: View, past: View, narrowed: Sequence[str], most_events: int) -> list[Ranked]:
        """Return a day's findings. They are cut only now that it is known which are news.

        A few events of each class usually fill the list, or are all. If neither, it asks again for many.
        """
        (day,), kept = view.selection.days, []
        listed, summed, dismissed = Counter[tuple[str, bool, bool]](), Counter[str](), 0
        for tier, finding in sorted(self._findings(view, past, narrowed, most_events), key=_rank):
            if self.hours.isdisjoint(finding.hours) or (self.is_glance and finding.kind not in URGENT):
                continue
            if self.site.known.dismisses(finding):
                dismissed += 1
            elif finding.recurring and not self.lists_recurring and finding.kind != "quiet-tap":
                summed[finding.kind] += 1
            elif listed[key := (finding.kind, finding.recurring, ":" in finding.address)] < self.most:
                listed[key] += 1
                kept.append((tier, as_told(finding)))
            else:
                self._say_cut(day)
        if self.has_more and most_events < MAX_EVENTS and sum(tier < LARGEST for tier, _ in kept) < self.most:
            return self.day(view, past, narrowed, MAX_EVENTS)
        if self.has_more:
            self._say_cut(day)
        if summed:
            counts = ", ".join(
                f"{count:,} {kind}{'s' * (count != 1)}" for kind, count in summed.most_common()
            )
            self.on_baseline(
                f"{day}: not listed without --all, as earlier days had the like: at least {counts}"
            )
        if dismissed:
            self.on_baseline(f"{day}: --known dismissed {dismissed:,}")
        return kept

    def _say_cut(self, day: str) -> None:
        self.on_note(f"{day}: over {self.most:,} of a kind stand out, and only the strongest are kept")

    def _findings(
        self, view: View, past: View, narrowed: Sequence[str], most_events: int
    ) -> Iterator[Ranked]:
        ((day, manifest),) = view.manifests.items()
        # Only the other taps show how far the day has come, and what a tap should have seen.
        whole = view.whole(day)
        newest, arrived = _progress(whole) if view.is_unfinished(day) else (len(HOURS), len(HOURS))
        usual_hour, full_hours = ordinary_hours(manifest, past.manifests.values(), before=newest)
        growth = _growth(manifest, past.manifests, usual_hour, full_hours)
        comparable = [old for old in growth if growth[old] <= FULL_SHARE]
        # A quiet Sunday still shows which links are old, but such days alone would make news of everything.
        earlier = list(growth) if comparable else []
        self._say_baseline(day, earlier, small=[] if comparable else list(growth))

        options = ["--so-far"] if view.selection.so_far else []
        if view.selection.version is not None:
            options = ["--version", str(view.selection.version)]
        quiet = tap_outages(
            whole, list(map(past.whole, sorted(past.manifests))), comparable, options, arrived
        )
        quiet = [found for found in quiet if not view.selection.taps or found.address in view.selection.taps]
        yield from ((RECURRING if found.recurring else NEW, found) for found in quiet)
        if not full_hours:
            return

        fewest_cells = min(manifest.periods[hour].cells or 10**8 for hour in full_hours)
        frame = Frame(
            calendar([manifest, *(past.manifests[old] for old in earlier)], arrived),
            full_hours,
            self.site.inside,
            # About one false alarm a day if every cell of an hour were a candidate. Few are.
            beacon_chance=1 / min(max(fewest_cells, 10**5), 10**8),
            lists_recurring=self.lists_recurring,
            most_events=most_events,
            has_home=self.site.home is not None,
        )
        if earlier:
            self._say_unlike(day, frame)
        history = History([view, *(past.where(days=(old,)) for old in earlier)], frame)
        writer = Writer(history, [*options, *narrowed])
        yield from (incidents := list(_in_order(self._incidents(writer, quiet))))
        if self.site.watch and not self.is_glance:
            for finding, is_talk in contacts(writer, self.site.watch, self.on_note):
                yield TALKED if is_talk else KNOCKING, finding
        if self.lists_largest and not earlier:
            during = [one for _, one in incidents if not self.hours.isdisjoint(one.hours)]
            named = {end for one in during for end in (one.address, one.peer)}
            yield from ((LARGEST, one) for one in largest(writer, self.hours) if one.address not in named)

    def _incidents(self, writer: Writer, quiet: Sequence[Finding]) -> Iterator[Ranked]:
        """A `quiet` tap explains whatever fell silent with it."""
        history, frame, lookout = writer.history, writer.history.frame, self.lookout
        events = lookout.glance(history) if self.is_glance else history.survey()
        events = _with_peers(history, events)
        sizes = Counter((len(e.address), e.group) for e in events if e.day == 0 and not e.is_recurring)
        self.has_more = max(sizes.values(), default=0) > frame.most_events
        events = _without_echoes(writer, events if self.is_glance else in_stretches(history, events))
        if not self.is_glance:
            lookout.learn(history, bars(events, frame, writer.has_home))

        # The internet's addresses come and go, and so does whatever is behind a quiet tap.
        today = [
            e for e in events if e.day == 0 and (e.rule != "silence" or e.is_inside or not writer.has_home)
        ]
        earlier = [manifest for view in history.views[1:] for manifest in view.manifests.values()]
        if unheard := {e for e in today if e.rule == "silence" and may_hide(quiet, earlier, e)}:
            names = {event.range for event in unheard}
            self.on_baseline(f"{history.name()}: silent addresses put down to quiet taps: {len(names):,}")
        today = [event for event in today if event not in unheard]
        common = lookout.bars(history)
        judged = one_each(today, common)
        news, rest = ([event for event, is_new in judged if is_new == wanted] for wanted in (True, False))
        scanners = [event for event in rest if kind_of(event) == "scan"]
        told = causes(history, news, scanners, self.most)
        # A follower tells incidents apart by their hours, so a glance needs no numbers.
        ids = {} if self.is_glance else self._ids_at_first(writer, told, common)
        for event in told:
            kind, tier = kind_of(event), NEW
            if writer.has_home and kind == "scan" and not (event.is_inside or event.is_prefix):
                tier = KNOCKING
            elif len(frame.days) == 1 and kind in ("beacon", "change"):  # Most are pollers and office hours.
                tier = MAY_BE_HABIT
            finding = writer.finding(event, is_news=True)
            yield tier, replace(finding, id=ids.get(finding.id, finding.id))
        named = {(end, hour) for e in told for end in (e.address, e.peer) for hour in near(e.hours)}
        rest = [e for e in rest if e.rule == "beacon" or all((e.address, h) not in named for h in e.hours)]
        for event in causes(history, rest, (), self.most) if self.lists_recurring else rest:
            yield RECURRING, writer.finding(event, is_news=False)

    def _ids_at_first(
        self, writer: Writer, told: Sequence[Event], common: Mapping[Hashable, float]
    ) -> dict[str, str]:
        """Hunt the addresses of what has lasted on its first day, and map each id to its last incident's."""
        ids: dict[str, str] = {}
        for run in {event.run for event in told if event.rule != "beacon"} - {0}:
            lasting = [event for event in told if event.run == run]
            ends = [*(e.range for e in lasting), *((e.peer, e.peer) for e in lasting if e.peer)]
            then = Writer(history := writer.history.as_of(run), ())
            events = [event for event in history.survey(rows=Addresses.of(ends)) if event.day == 0]
            events = _without_echoes(then, in_stretches(history, _with_peers(history, events)))
            news = causes(history, [e for e, is_new in one_each(events, common) if is_new], (), self.most)
            found = _in_order((NEW, then.finding(event, is_news=True)) for event in news if not event.run)
            ids |= _last_ids(found)
        return ids

    def _say_baseline(self, day: str, earlier: Sequence[str], small: Sequence[str]) -> None:
        compared = days_text(sorted(earlier)) if earlier else "no earlier day"
        self.on_baseline(f"{day}: compared hour with hour, and with {compared}")
        if small:
            names = ", ".join(sorted(small))
            self.on_lack(f"{day}: {names} had under 1/{FULL_SHARE} of its traffic, too little for a baseline")
        if not earlier:
            self.on_lack(f"{day}: there is no earlier day to compare with, so what is new can't be told")
        elif len(earlier) < MIN_DAYS:
            self.on_lack(f"{day}: it takes {MIN_DAYS} earlier days to tell what is common here")

    def _say_unlike(self, day: str, frame: Frame) -> None:
        """Name the kind of day, or the hours, that no earlier day can speak for."""
        if not (like := frame.like(0, frame.others(0))):
            kind = "a weekend day" if frame.days[0].is_weekend else "a working day"
            self.on_lack(f"{day}: no earlier day is {kind} too, so its routine may look new")
        elif unheard := set(frame.days[0].heard).difference(*(frame.days[old].heard for old in like)):
            hours = hours_text(sorted(unheard))
            self.on_lack(f"{day}: no like day has hours {hours}, so their routine may look new")


def _progress(manifest: Manifest) -> tuple[int, int]:
    """Return an unfinished day's newest hour, and the first whose files may still be on their way."""
    age_s = manifest.created_s - start_s(manifest.day)  # Packets from after that come from a wrong clock.
    newest = max((h for h in manifest.periods if h != WHOLE_DAY and 3600 * h <= age_s), default=0)
    return newest, min(newest, max(int(age_s - ARRIVAL_S) // 3600, newest - 1, 0))


def _growth(
    manifest: Manifest, past: dict[str, Manifest], usual_hour: int, full_hours: Sequence[int]
) -> dict[str, float]:
    """Return the day's traffic over that of each earlier day that had any, the latest first."""
    growth = {}
    for old in sorted(past, reverse=True):
        hour, full = ordinary_hours(past[old], [manifest, *(own for own in past.values() if own.day != old)])
        if hour * len(full):
            estimate = usual_hour * len(full_hours) / (hour * len(full))
            growth[old] = day_growth(estimate, manifest, past[old], full_hours)
    return growth
