"""The options by which every reading command selects cells, written once."""

import dataclasses
import functools
import gc
import inspect
import sys
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Any, Literal

import typer

from hypersum.cli.common import (
    YOUNG_OBJECTS,
    Store,
    connect,
    found_nothing,
    note,
    print_json_list,
    print_table,
    told_caveats,
    told_lacks,
)
from hypersum.cli.inputs import require_inputs_kept
from hypersum.errors import NotFound
from hypersum.paths import is_file

if TYPE_CHECKING:
    from hypersum.analysis.reader.caveats import Caveat
    from hypersum.analysis.reader.labels import Labels
    from hypersum.analysis.reader.view import View
    from hypersum.analysis.shared.selection import Selection

Command = Callable[..., None]
ROLLING_OPTIONS = ("rollup", "rollup_src", "rollup_dst", "min_packets")
SUM_OPTIONS = (*ROLLING_OPTIONS, "service", "count")
SET_OPTIONS = ("src", "dst", "either", "exclude", "not_src", "not_dst")
CELL_OPTIONS = (*SET_OPTIONS, *SUM_OPTIONS)
DAYS_HELP = (
    "YYYY-MM-DD in UTC, today or yesterday; DAY..DAY; DAYT22..DAYT01; 7d; 36h; or several with commas."
)
Length = Annotated[int, typer.Option("-n", metavar="N", help="How many to list.")]
WithBytes = Annotated[
    bool, typer.Option("--bytes", help="Give wire bytes too, and wait for them if need be.")
]
ByService = Annotated[
    bool, typer.Option("--by-service", help="A row for each service of a link, with bytes.")
]
WithOpens = Annotated[
    bool, typer.Option("--opens", help="Give the packets that open and accept connections too.")
]
ByTap = Annotated[bool, typer.Option("--by-tap", help="A row for each tap of a link, with bytes.")]
# With one of these a command reads the table, so it waits for a snapshot that has it.
_WAITING_OPTIONS = "with_bytes", "with_opens", "by_service", "by_tap", "table", "minutes"
LabelFiles = Annotated[
    list[Path] | None,
    typer.Option(
        "--labels",
        metavar="FILE",
        envvar="HYPERSUM_LABELS",
        help="Name addresses from a table of prefixes and names, or a MaxMind database. May be repeated.",
    ),
]


def _addresses(meaning: str) -> Any:
    return typer.Option(metavar="ADDRESS|PREFIX|@FILE", help=f"{meaning} May be repeated.")


def _groups(end: str) -> Any:
    return typer.Option(metavar="FILE", help=f"Add {end} up by the names in a file that --labels takes.")


Group = Annotated[str | None, _groups("both ends")]
GroupSrc = Annotated[str | None, _groups("the sources")]
GroupDst = Annotated[str | None, _groups("the destinations")]


def _lengths(meaning: str) -> Any:
    return typer.Option(metavar="V4,V6", help=meaning)


@dataclass(frozen=True, kw_only=True)
class Choice:
    """The options as they were typed."""

    days: Annotated[str, typer.Argument(metavar="DAY", help=DAYS_HELP)] = inspect.Parameter.empty  # type: ignore[assignment]
    store: Store
    hour: Annotated[
        list[str] | None, typer.Option(metavar="H[-H]", help="Hours in UTC, ends included. May be repeated.")
    ] = None
    src: Annotated[list[str] | None, _addresses("Only these sources.")] = None
    dst: Annotated[list[str] | None, _addresses("Only these destinations.")] = None
    either: Annotated[list[str] | None, _addresses("Only cells with one of these at either end.")] = None
    exclude: Annotated[list[str] | None, _addresses("No cell with one of these at either end.")] = None
    not_src: Annotated[list[str] | None, _addresses("Only other sources than these.")] = None
    not_dst: Annotated[list[str] | None, _addresses("Only other destinations than these.")] = None
    new_since: Annotated[
        str | None, typer.Option(metavar="30d|48h|DAY", help="Only links that this time before lacks.")
    ] = None
    rollup: Annotated[str | None, _lengths("Add up to prefixes of these lengths, as in 24,48.")] = None
    rollup_src: Annotated[str | None, _lengths("The same for sources alone.")] = None
    rollup_dst: Annotated[str | None, _lengths("The same for destinations alone.")] = None
    min_packets: Annotated[int, typer.Option(metavar="N", help="Drop smaller cells, after adding up.")] = 1
    service: Annotated[
        str | None, typer.Option(metavar="PROTO/PORT", help="Only this service, as in tcp/445 or icmp.")
    ] = None
    count: Annotated[
        Literal["packets", "bytes", "opens", "accepts"], typer.Option(help="What each cell counts.")
    ] = "packets"
    tap: Annotated[
        list[str] | None,
        typer.Option(metavar="NAME", help="Only this tap. May be repeated."),
    ] = None
    so_far: Annotated[bool, typer.Option("--so-far", help="Read the newest snapshot.")] = False
    version: Annotated[int | None, typer.Option(metavar="N", help="Read an older publication.")] = None
    skip_missing: Annotated[
        bool, typer.Option("--skip-missing", help="Pass over days that are missing, and name them.")
    ] = False
    waits: bool = False  # For the table. It is no option, but follows from the command's own.

    def selection(self) -> "Selection":
        from hypersum.analysis.shared.addresses import Addresses
        from hypersum.analysis.shared.selection import Selection

        options: dict[str, Any] = vars(self) | {"hour": ",".join(self.hour) if self.hour else None}
        selection = Selection.parse(
            **{k: v for k, v in options.items() if k not in ("store", "waits")}, files=True
        )
        for name in "src", "dst", "either":
            if getattr(selection.filter, name) == Addresses():
                rest = f" outside --not-{name}" if getattr(self, f"not_{name}", None) else ""
                note(f"--{name}: the list has no address{rest}, so nothing is selected")
        if selection.filter.exclude == Addresses():
            note("--exclude: the list has no address, so nothing is left out")
        return selection

    def open(
        self,
        narrow: "Callable[[View, Sequence[str]], View] | None" = None,
        *,
        summed: bool = True,
        prepare: "Callable[[View], View]" = lambda view: view,
    ) -> "View":
        """`narrow` stands in for `View.of_taps`. `prepare` comes first, and may move to later snapshots."""
        if cluster := connect(self.store) if is_file(self.store) else None:
            cluster.connect_early()  # While NumPy is imported.
        from msgspec.structs import replace

        from hypersum.analysis.reader.store import open_source
        from hypersum.analysis.reader.view import View, require_summable
        from hypersum.matrix.cells import reuse_memory

        selection = self.selection()
        if summed:  # At once, and not when the days have been found.
            require_summable(selection)
        reuse_memory()
        view = prepare(View.open(cluster or open_source(self.store), replace(selection, taps=())))
        if self.waits or selection.taps:
            view = view.completed(may_move=True, only_expired=not self.waits)
        return announced((narrow or View.of_taps)(view, selection.taps) if selection.taps else view)


def announced(view: "View") -> "View":
    """Say once on standard error what the reader must know of this view before trusting it.

    The command's JSON will also say why it may be incomplete.
    """
    for caveat in view.notes():
        announce(caveat)
    # A gap in the time before --new-since can only add links to an answer.
    told_lacks.extend(dataclasses.replace(view, earlier=None).warnings())
    return view


def announce(caveat: "Caveat") -> None:
    if caveat not in told_caveats:
        note(caveat.text)
        told_caveats.append(caveat)


def selects(
    *, without: tuple[str, ...] = (), needs_day: bool = True, new_since: bool = False, waits: bool = False
) -> Callable[[Command], Command]:
    """Replace a command's `view` parameter with the shared options, but for those in `without`.

    A command that opens its own view takes `choice` instead. One that always reads the table `waits`.
    """
    without += () if new_since else ("new_since",)
    shared = {
        name: p for name, p in inspect.signature(Choice).parameters.items() if name not in (*without, "waits")
    }
    if not needs_day:
        shared["days"] = shared["days"].replace(default="")

    def decorate(command: Command) -> Command:
        own = inspect.signature(command).parameters

        @functools.wraps(command)
        def run(**options: Any) -> None:
            gc.set_threshold(YOUNG_OBJECTS)
            if "out" in options:
                require_inputs_kept(options)
            is_ranked = str(options.get("by")).endswith(("-bytes", "-opens", "-accepts"))
            reads_table = waits or is_ranked or any(map(options.get, _WAITING_OPTIONS))
            choice = Choice(**{name: options.pop(name) for name in shared}, waits=reads_table)
            try:
                command(**{"view": choice.open()} if "view" in own else {"choice": choice}, **options)
            finally:
                told_caveats.clear()
                told_lacks.clear()

        parameters = [
            parameter.replace(kind=inspect.Parameter.KEYWORD_ONLY)
            for name in own
            for parameter in (shared.values() if name in ("view", "choice") else [own[name]])
        ]
        run.__signature__ = inspect.Signature(parameters)  # type: ignore[attr-defined]
        run.__annotations__ = {parameter.name: parameter.annotation for parameter in parameters}
        return run

    return decorate


def tell_of_unread_bytes(view: "View", *, are_read: bool, are_asked: bool) -> None:
    """An answer goes without bytes whose table can't be found. Say so, or fail if they were asked for."""
    if not (are_read or view.lack_of_bytes):
        text = (
            "the bytes can't be read, since a part of the table is lost or has just been replaced: "
            "ask again, or see `hypersum health`"
        )
        if are_asked:
            raise NotFound(text)
        note(text)


def print_lack_of_bytes(view: "View") -> None:
    """Tell a person why a table has no bytes. A program that didn't ask for them just finds nulls."""
    if view.lack_of_bytes and sys.stdout.isatty():
        note(view.lack_of_bytes)


def open_labels(files: list[Path] | None) -> "Labels":
    from hypersum.analysis.reader.labels import Labels

    return Labels(path.expanduser() for path in files or ())


def print_rows(rows: Sequence[object], headers: Sequence[str], labels: "Labels", *, as_json: bool) -> None:
    """Print structs as JSON, or as a table with a header for each field. Labels take the last columns."""
    from hypersum.analysis.reader.labels import LABEL_FIELDS

    records = labels.added_to(rows)
    if as_json:
        print_json_list([records] if records else [])
        return
    names = [name for name in LABEL_FIELDS.values() if records and name in records[0]]
    fields = [*(name for name in (records[0] if records else ()) if name not in names), *names]
    print_table([*headers, *names], ([record[name] for name in fields] for record in records))
    if not records:
        found_nothing()
