"""`build`, `send`, `publish` and `rebuild`."""

import gc
import math
import signal
import sys
import time
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager, suppress
from functools import partial
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Any

import msgspec
import typer

from hypersum.cli.common import (
    YOUNG_OBJECTS,
    Day,
    DayOrRange,
    Json,
    Store,
    connect,
    count_text,
    note,
    print_json,
    print_table,
    printable,
)
from hypersum.errors import HypersumError
from hypersum.paths import is_dir
from hypersum.periods import parse_day

if TYPE_CHECKING:
    from hypersum.client.cluster import Cluster
    from hypersum.plan.receipt import Ack
    from hypersum.protocol.api import DayStatus
    from hypersum.tap.pipes import Pipes

LARGE_UNADDRESSED_SHARE = 0.05  # ARP, STP and the like are well under 1% of a busy link.
REASONS_SHOWN = 4
SAME_SIGNAL_S = 0.5  # `timeout` signals a program and then its whole group, which is one request to stop.
LONGEST_WAIT_S = 1e9  # Thirty years. Locks and sockets refuse much more.

Tap = Annotated[str | None, typer.Option(metavar="NAME", help="The tap. The default is each file's folder.")]
Writers = Annotated[
    int | None,
    typer.Option(
        metavar="N",
        min=1,
        max=1024,  # `MAX_WRITERS`, whose import would slow every command's start.
        help="Each tap writes this many files at once, for its threads or interfaces. It is remembered, "
        "and is 1 at first.",
    ),
]
# It counts a mirror's real hosts, and not its tunnel's two ends. It is off since a site's own tunnels look
# the same. Give it for a tap that is fed through a tunnel: see journal/mirrors.md.
Mirror = Annotated[
    bool | None,
    typer.Option(
        "--mirror/--no-mirror",
        help="Count each tap's packets inside their VXLAN, Geneve, GRE or ERSPAN tunnel. It is remembered, "
        "and changes nothing that has been counted.",
    ),
]
# The open day then survives the loss of the cluster's site. It is off since it needs a home archive, and
# room at the tap until the next archive run. Give it wherever there are both: see journal/tap-ledger.md.
UntilArchived = Annotated[
    bool,
    typer.Option(
        "--until-archived",
        help="Remove a sent file only once its day is in the home archive, or the disk runs short of room.",
    ),
]
# It counts files that really saw the same packets. It is off since a copy that is sent by mistake would then
# count twice. Give it when a refused file is an observation of its own: see journal/counting-records.md.
Separate = Annotated[
    bool,
    typer.Option(
        "--separate", help="Count even a copy or a merge of counted files, as a separate observation."
    ),
]


def _bounded(seconds: float) -> float:
    if math.isnan(seconds):
        raise typer.BadParameter("it is not a number")
    return min(seconds, LONGEST_WAIT_S)


Timeout = Annotated[
    float, typer.Option("--timeout", metavar="S", min=0.001, callback=_bounded, help="Seconds to wait.")
]


def build(
    paths: Annotated[
        list[Path], typer.Argument(metavar="PATH...", help="Captures, folders, or - for stdin.")
    ],
    out: Annotated[Path, typer.Option(metavar="FOLDER", help="Where the matrices go.")],
    jobs: Annotated[int | None, typer.Option(min=1, help="Cores to use. The default is all.")] = None,
    tap: Tap = None,
    # One bad file then holds up no day. It is off since the days lack that file's packets. Give it once the
    # refusals have been read, and their files can't be mended: see journal/analysis-layout.md.
    skip_refused: Annotated[
        bool, typer.Option("--skip-refused", help="Publish without the files that can't be read.")
    ] = False,
    separate: Separate = False,
    writers: Writers = None,
    mirror: Mirror = None,
    # It saves about 30% of the time. It is off since bytes, services and minutes are then missing. Give it
    # if only the matrices of packets are wanted: see journal/one-pile.md.
    packets_only: Annotated[
        bool, typer.Option("--packets-only", help="Save the time and room of bytes and services.")
    ] = False,
    as_json: Json = False,
) -> None:
    """Publish every day found in some captures, with no cluster. Run it again to add files."""
    from hypersum.build import build

    if tap is not None:
        from hypersum.tap.sender import require_tap_name  # An eighth of the command's start.

        require_tap_name(tap)
    result = build(
        paths,
        out,
        jobs=jobs,
        tap=tap,
        skip_refused=skip_refused,
        separate=separate,
        writers=writers,
        mirror=mirror,
        packets_only=packets_only,
        on_file=_warn,
    )
    for path, reason in result.skipped:
        note(f"{path}: skipped: {reason}")
    for notice in result.notices:
        note(notice)
    if result.refused and not skip_refused:
        raise HypersumError(
            f"{out}: nothing published, since {count_text(len(result.refused), 'file')} could not be read: "
            "repair or remove them, or pass --skip-refused"
        )
    if as_json:
        print_json(result.days)
    else:
        print_table(["day", "version", "packets"], [(d.day, d.version, d.packets) for d in result.days])
    if result.refused:
        raise HypersumError(
            f"{out}: published without {count_text(len(result.refused), 'file')} that could not be read"
        )


def send(
    store: Store,
    paths: Annotated[
        list[Path] | None, typer.Argument(metavar="PATH...", help="Captures, folders, or - for stdin.")
    ] = None,
    tap: Tap = None,
    done: Annotated[
        list[str] | None,
        typer.Option(metavar="DAY", help="Sign this day off once all its files are sent. May be repeated."),
    ] = None,
    watch: Annotated[
        bool, typer.Option("--watch", help="Follow folders that tcpdump rotates into, and sign days off.")
    ] = False,
    # The tap's disk then doesn't fill. It is off since it deletes the user's own files. Give it for a folder
    # that is only a spool: see journal/tap-rules.md.
    remove_sent: Annotated[
        bool,
        typer.Option("--remove-sent", help="Remove acknowledged files. --watch keeps each writer's latest."),
    ] = False,
    until_archived: UntilArchived = False,
    take_over: Annotated[
        bool, typer.Option("--take-over", help="Keep no files, and hold no days, for stopped watchers.")
    ] = False,
    separate: Separate = False,
    jobs: Annotated[int, typer.Option(min=1, max=256, help="The most files to send at once.")] = 8,
    # It leaves a link room for other traffic. It is off since a backlog then takes longer. Give it on an
    # uplink that is shared: see journal/fast-taps.md.
    max_mbit: Annotated[
        int | None, typer.Option(metavar="N", min=1, max=10**6, help="The most megabits to send in a second.")
    ] = None,
    timeout_s: Timeout = 600,
    as_json: Json = False,
) -> None:
    """Send captures to a cluster. Sending one again never counts it twice."""
    if not watch:  # A watcher runs for months, and cycles may hold its buffers.
        gc.set_threshold(YOUNG_OBJECTS)
    from hypersum.tap import run, sending
    from hypersum.tap.sender import Sender

    def report(result: "Ack | HypersumError") -> None:
        _warn(result)
        if not isinstance(result, HypersumError):
            print_json(result) if as_json else print(_describe(result), flush=True)

    days = [parse_day(day) for day in done or ()]
    if watch and (days or not paths):
        raise HypersumError("--watch takes folders, and no --done: it signs each day off by itself")
    if until_archived and not remove_sent:
        raise HypersumError("--until-archived says when --remove-sent removes a file: give both")
    removal: dict[str, Any] = {"remove_sent": remove_sent, "until_archived": until_archived}

    def new_sender() -> Sender:
        cluster = connect(store, timeout_s)
        if max_mbit:
            cluster.limit_uploads(max_mbit)
        return Sender(cluster, tap, jobs, timeout_s, report, note, skips_unfit=watch, separate=separate)

    if take_over:
        run.take_over(new_sender(), paths or [])
    if watch and paths:
        from hypersum.cli.unblocked import unblocked_output
        from hypersum.tap import client_file
        from hypersum.tap.watch import Watcher

        naming = f"as the tap {tap}" if tap else "each as the tap that its folder is named for"
        greeting = f"Watching {', '.join(map(str, paths))}. Packets are sent as they are written, {naming}."
        with unblocked_output():
            watcher = partial(Watcher, folders=paths, client_file=store, **removal)
            return client_file.watch(store, new_sender, watcher, greeting)
    sender = new_sender()
    with _progress_bar() as (start, sender.on_bytes), _finishing(sender.pipes):
        result = sending.send(sender, paths or [], done=days, on_start=start, **removal)
    if len(result.acks) > 1:
        new_packets = sum(ack.new_packets for ack in result.acks)
        note(f"{count_text(len(result.acks), 'file')} acknowledged, {new_packets:,} new packets")
    if result.failures:
        raise typer.Exit(1)
    if sender.pipes.stopped_by:  # A script must not take its input for sent in full.
        raise typer.Exit(128 + sender.pipes.stopped_by)


@contextmanager
def _finishing(pipes: "Pipes") -> Iterator[None]:
    """Have the first SIGINT, SIGTERM or SIGHUP end the input of pipes. With none open, it acts as usual."""
    usual = {number: signal.getsignal(number) for number in (signal.SIGINT, signal.SIGTERM, signal.SIGHUP)}
    first_s = 0.0

    def restore() -> None:
        for number, handler in usual.items():
            signal.signal(number, handler)

    def on_signal(number: int, _: object) -> None:
        nonlocal first_s
        if pipes.has_begun and not pipes.stopped_by:
            pipes.stopped_by, first_s = number, time.monotonic()
        elif time.monotonic() > first_s + SAME_SIGNAL_S:
            restore()
            pipes.halt()
            signal.raise_signal(number)

    for number, handler in usual.items():
        if handler is not signal.SIG_IGN:  # As a shell sets for a job in the background.
            signal.signal(number, on_signal)
    try:
        yield
    finally:
        restore()


def publish(day: DayOrRange, store: Store, timeout_s: Timeout = 600, as_json: Json = False) -> None:
    """Publish a day with every capture acknowledged so far. Returns once it is readable."""
    cluster = connect(store)
    for one in cluster.days_in(day, timeout_s):
        _print_publication(cluster, cluster.publish(one, timeout_s), as_json)


def rebuild(day: Day, store: Store, timeout_s: Timeout = 3600, as_json: Json = False) -> None:
    """Count a day's stored captures again, and publish the result as a new version."""
    if is_dir(store):
        from hypersum.build import rebuild

        info = rebuild(store, parse_day(day))
        return print_json(info) if as_json else print(f"{info.day} is published as version {info.version}")
    cluster = connect(store)
    _print_publication(cluster, cluster.rebuild(parse_day(day), timeout_s), as_json)


def _print_publication(cluster: "Cluster", status: "DayStatus", as_json: bool) -> None:
    from hypersum.analysis.reader.caveats import caveats
    from hypersum.analysis.shared.selection import Selection

    if status.unsigned_taps:
        note(f"{status.day} is not signed off by {', '.join(status.unsigned_taps)}")
    manifest = cluster.manifest(status.day)
    found = caveats(cluster, Selection((status.day,)), {status.day: manifest})
    gaps = [caveat for caveat in found if caveat.kind == "gaps"]
    for caveat in gaps:
        note(caveat.text)
    if as_json:
        print_json(msgspec.structs.asdict(status) | ({"caveats": gaps} if gaps else {}))
    else:
        files = count_text(manifest.files, "file")  # The status counts receipts, and each append has one.
        print(f"{status.day} is published as version {manifest.version}, from {files}")


def _describe(ack: "Ack") -> str:
    text = f"{printable(ack.file)}: {ack.packets:,} packets"
    if ack.duplicate:
        return f"{text}, already counted"
    return text if ack.new_packets == ack.packets else f"{text}, {ack.new_packets:,} of them new"


def _warn(result: "Ack | HypersumError") -> None:
    if isinstance(result, HypersumError):
        return note(f"hypersum: {result}")
    if result.cut_short:
        left = f", and {result.left_over:,} bytes are left over" if result.left_over else ""
        note(f"{result.file}: cut short: its {result.packets:,} whole packets are counted{left}")
    if days := ", ".join(result.other_mirror):
        note(
            f"{result.file}: it stays counted with the other setting of --mirror. To change that, "
            f"delete {days} and give all the files again"
        )
    elif result.tunnelled:
        from hypersum.capture.tunnels import tunnel_notice

        if notice := tunnel_notice(result.tunnelled, result.packets, result.fragments):
            note(f"{result.file}: {notice}")
    unaddressed = sum(result.unaddressed.values())
    if result.new_packets and unaddressed >= LARGE_UNADDRESSED_SHARE * result.packets:
        largest = sorted(result.unaddressed.items(), key=lambda item: -item[1])[:REASONS_SHOWN]
        reasons = ", ".join(f"{packets:,} {reason}" for reason, packets in largest)
        note(f"{result.file}: {unaddressed / result.packets:.0%} of packets are unaddressed: {reasons}")


@contextmanager
def _progress_bar() -> Iterator[tuple[Callable[[Sequence[Path]], None], Callable[[int], None]]]:
    """Yield what to call with the files to send, and with each number of bytes sent."""
    if not sys.stderr.isatty():
        yield lambda _: None, lambda _: None
        return
    from rich import progress
    from rich.console import Console

    with progress.Progress(
        progress.BarColumn(),
        progress.DownloadColumn(),
        progress.TransferSpeedColumn(),
        progress.TimeRemainingColumn(),
        console=Console(stderr=True, soft_wrap=True),
        transient=True,
        redirect_stdout=sys.stdout.isatty(),
    ) as bar:
        task = bar.add_task("", total=None)

        def start(paths: Sequence[Path]) -> None:
            with suppress(OSError):  # Standard input has no size.
                bar.update(task, total=sum(path.stat().st_size for path in paths))

        yield start, lambda size: bar.advance(task, size)


def register(app: typer.Typer) -> None:
    for command in (build, send, publish, rebuild):
        app.command()(command)
