"""`tap`, `token`, `salvage` and `discard`."""

import re
from enum import StrEnum
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer
from msgspec.structs import astuple

from hypersum.cli import tap_setup
from hypersum.cli.common import (
    Day,
    Json,
    Store,
    connect,
    count_text,
    note,
    print_json,
    print_table,
    require_folder_for,
    size_text,
    time_text,
)
from hypersum.cli.making import Mirror, Writers
from hypersum.errors import HypersumError
from hypersum.paths import is_dir
from hypersum.periods import DAY_S, parse_day

SALVAGE_PATIENCE_S = 600.0

if TYPE_CHECKING:
    from hypersum.protocol.api import Tap

Taps = Annotated[list[str], typer.Argument(metavar="NAME...")]
Name = Annotated[str, typer.Argument(metavar="NAME")]


class Role(StrEnum):
    tap = "tap"
    ask = "ask"
    read = "read"
    admin = "admin"


def add_taps(
    names: Taps,
    store: Store,
    silence: Annotated[
        str | None,
        typer.Option(
            metavar="TIME",
            help="Their links really fall silent for up to this long, as in 90s, 10m or 8h. "
            "Readers are then told only of longer gaps. 0 undoes it.",
        ),
    ] = None,
    writers: Writers = None,
    mirror: Mirror = None,
) -> None:
    """Have days wait for these taps. A day is published as soon as all of them have signed it off."""
    from hypersum.protocol import api

    if paths := [name for name in names if "/" in name]:
        raise HypersumError(f"{paths[0]}: give a tap's name, which has no slash, and not its folder")
    silence_s = None if silence is None else _parse_silence(silence)
    connect(store).call(api.SetTap(names[0], True, tuple(names[1:]), silence_s, writers, mirror))


def _seconds(text: str) -> int | None:
    found = re.fullmatch(r"([0-9]{1,5})([smhd])", "0s" if text == "0" else text)
    return int(found[1]) * {"s": 1, "m": 60, "h": 3600, "d": DAY_S}[found[2]] if found else None


def _parse_silence(text: str) -> int:
    if (seconds := _seconds(text)) is None or seconds > DAY_S:
        raise HypersumError(f"--silence {text!r} is not a time of up to 24h: write 90s, 10m, 8h or 0")
    return seconds


def retire_taps(
    names: Taps,
    store: Store,
    ledger: Annotated[
        str | None, typer.Option(metavar="ID", help="Stop waiting only for this ledger's watchers.")
    ] = None,
) -> None:
    """Stop waiting for taps. What they have sent stays, and they can still send."""
    if is_dir(store):
        from hypersum import build

        return build.retire(store, names)
    from hypersum.protocol import api

    if ledger is None:
        return connect(store).call(api.SetTap(names[0], listed=False, others=tuple(names[1:])))
    for name in names:
        connect(store).call(api.RetireWatcher(name, ledger))


def list_taps(store: Store, as_json: Json = False) -> None:
    """Show the taps and their watchers, and when each was last heard."""
    from hypersum.protocol import api

    taps = connect(store).call(api.ListTaps())
    if as_json:
        return print_json(taps)
    rows = [
        (t.name, t.listed, time_text(t.last_heard_s), t.silence_s or None, t.writers or 1, bool(t.mirror))
        for t in taps
    ]
    print_table(["tap", "listed", "last heard", "silence (s)", "writers", "mirror"], rows)
    print_watchers(taps)
    if ledgers := [
        (tap.name, one.id, one.host, ", ".join(tap.days_waiting_for(one)) or None)
        for tap in taps
        for one in tap.signers
        if tap.signers[1:] or tap.partly_signed
    ]:
        print()
        print_table(["tap", "ledger", "host", "days that wait for it"], ledgers)


def print_watchers(taps: "list[Tap]") -> None:
    """Add a table of the taps' watchers, if any has reported."""
    if rows := [
        (tap.name, w.host, w.release, time_text(w.heard_s), w.unsent_bytes, time_text(w.token_expires_s or 0))
        for tap in taps
        for w in tap.watchers
    ]:
        print()
        print_table(["tap", "watcher", "release", "reported", "unsent bytes", "token expires"], rows)
    for name, watcher in ((tap.name, one) for tap in taps for one in tap.watchers if one.unposted):
        print(
            f"{name}'s watcher on {watcher.host} has posted no claim in {watcher.unposted:,} of its "
            "folders, so another cluster's --remove-sent may not wait for it there"
        )


def create_token(
    name: Name,
    role: Annotated[Role, typer.Option(help="Sending; logged questions without captures; reading; or all.")],
    store: Store,
    tap: Annotated[str | None, typer.Option(metavar="NAME", help="Let it send as this tap only.")] = None,
    out: Annotated[
        Path | None, typer.Option(metavar="FILE", help="Write a client file instead of printing it.")
    ] = None,
    proxy: Annotated[
        list[str] | None,
        typer.Option(metavar="HOST:PORT", help="A CONNECT proxy to name in that file. May be repeated."),
    ] = None,
    expires: Annotated[
        str | None, typer.Option(metavar="TIME", help="It works for this long, as in 12h or 90d.")
    ] = None,
    as_json: Json = False,
) -> None:
    """Create a token. The cluster can't show it again."""
    from hypersum.client.tokens import create

    if tap is not None and role != Role.tap:
        raise HypersumError("--tap binds only a token of --role tap")
    if out:
        require_folder_for(out)
    elif proxy:
        raise HypersumError("--proxy goes into a client file: give --out too")
    if not (lifetime_s := _seconds(expires or "")) and expires is not None:
        raise HypersumError(f"--expires {expires!r} is not a time: write 30m, 12h or 90d")
    secret = create(connect(store), name, role.value, tap, out, proxy or (), lifetime_s)
    if as_json:
        print_json(
            {"name": name, "role": role, "tap": tap} | ({"file": str(out)} if out else {"token": secret})
        )
    elif out:
        note(f"{out}: written; use it with --store")
    else:
        print(secret)


def list_tokens(store: Store, as_json: Json = False) -> None:
    """Show the tokens, without their secrets."""
    from hypersum.protocol import api

    tokens = connect(store).call(api.ListTokens())
    if as_json:
        return print_json(tokens)
    print_table(
        ["token", "role", "tap", "created", "expires"],
        [(t.name, t.role, t.tap, time_text(t.created_s), time_text(t.expires_s or 0)) for t in tokens],
    )


def revoke_token(name: Name, store: Store) -> None:
    """Revoke a token on every node."""
    from hypersum.protocol import api

    connect(store).call(api.RevokeToken(name))


def withdraw(name: Name, day: Day, store: Store) -> None:
    """Withdraw a tap's sign-off, so that the day waits for it again."""
    from hypersum.protocol import api

    connect(store).call(api.WithdrawSignOff(name, parse_day(day)))


def salvage(day: Day, store: Store, as_json: Json = False) -> None:
    """Add up what is left of a day that has lost captures, for --so-far. It isn't published."""
    from hypersum.protocol import api

    day = parse_day(day)
    receipts = (cluster := connect(store)).call(api.GetDay(day)).receipts
    result = cluster.call(api.Salvage(day, receipts=receipts), busy_s=SALVAGE_PATIENCE_S)
    if as_json:
        return print_json(result)
    if lost := [astuple(one)[:4] for one in result.left_out if one.lost]:
        print_table(["lost receipt", "tap", "file", "packets"], lost)
    if sound := [one for one in result.left_out if not one.lost]:
        appends, packets = count_text(len(sound), "later append"), sum(one.packets for one in sound)
        note(
            f"Also left out: {appends} of those files, with {packets:,} packets, which can't be added before "
            "what is lost. They are sound, and --give-up would delete them."
        )
    for one in result.partial:
        note(
            f"Also left out: up to {one.packets:,} packets of {one.tap}/{one.file} (receipt {one.receipt}), "
            "which count with a lost file that it overlaps. It is sound, and --give-up would delete it."
        )
    included = count_text(result.included, "receipt")
    if result.version:
        note(f"{day} stays at version {result.version}, which has its first {included}.")
    elif not result.left_out:
        note(f"No packet of {day} is lost: run `hypersum publish {day}`.")
    elif result.included:
        note(f"{day} is incomplete, and is not published. --so-far reads its other {included}.")
    if result.left_out:
        note(
            f"Have the taps send these again. `hypersum delete {day} --give-up` ends the wait too, "
            "but deletes the whole day, so export it first."
        )


def discard(
    store: Store,
    dry_run: Annotated[bool, typer.Option("--dry-run", help="Only say what would go.")] = False,
    as_json: Json = False,
) -> None:
    """Delete for good the data that a restore or an upgrade kept because no day names it."""
    from hypersum.protocol import api

    cluster = connect(store)
    kept = cluster.call(api.GetStatus(in_halt="none", days=False)).upkeep.unexplained
    if kept and not dry_run:
        cluster.call(api.Discard(tuple(one.id for one in kept)))
    if as_json:
        return print_json(kept)
    for one in kept:
        print(f"{'would discard' if dry_run else 'discarded'} {size_text(one.bytes)}: {one.reason}")
    if not kept:
        note("Nothing unexplained is kept.")


def register(app: typer.Typer) -> None:
    app.command()(salvage)
    app.command()(discard)
    tap = typer.Typer(help="Set taps up, and say who must sign a day off.", no_args_is_help=True)
    tap.command("add")(add_taps)
    tap.command("list")(list_taps)
    tap.command("retire")(retire_taps)
    tap.command("withdraw")(withdraw)
    tap.command("units")(tap_setup.write_units)
    tap.command("record")(tap_setup.record)
    app.add_typer(tap, name="tap")
    token = typer.Typer(help="Say who may send, read and administer.", no_args_is_help=True)
    token.command("create")(create_token)
    token.command("list")(list_tokens)
    token.command("revoke")(revoke_token)
    app.add_typer(token, name="token")
