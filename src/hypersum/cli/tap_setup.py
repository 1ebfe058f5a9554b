"""`tap units` and `tap record`, which run on a tap's own machine."""

import os
import shlex
import signal
import sys
from contextlib import suppress
from pathlib import Path
from typing import Annotated

import typer

from hypersum.cli.common import Store, note
from hypersum.cli.making import UntilArchived
from hypersum.errors import HypersumError
from hypersum.paths import absolute

USER, SNAP_BYTES, ROTATE_S, NODE_PORT = "tap", 128, 300, 7400

Spool = Annotated[Path, typer.Argument(metavar="FOLDER", help="Where captures wait until they are sent.")]
Interface = Annotated[str, typer.Option(metavar="NAME", help="The network interface to record.")]
User = Annotated[str, typer.Option(metavar="NAME", help="Who owns the captures, and runs the watcher.")]
Snap = Annotated[int, typer.Option(metavar="BYTES", min=64, max=262144, help="How much of a packet to keep.")]
Rotate = Annotated[int, typer.Option(metavar="S", min=1, max=86400, help="The seconds that a file lasts.")]


def write_units(
    folder: Spool,
    interface: Interface,
    store: Store,
    tap: Annotated[str | None, typer.Option(metavar="NAME", help="By default, the folder's name.")] = None,
    user: User = USER,
    snap: Snap = SNAP_BYTES,
    rotate: Rotate = ROTATE_S,
    port: Annotated[
        list[int] | None,
        typer.Option(metavar="N", min=1, max=65535, help="A node's port that the client file doesn't name."),
    ] = None,
    until_archived: UntilArchived = False,
    directory: Annotated[Path, typer.Option("--dir", help="Where to write.")] = Path("/etc/systemd/system"),
) -> None:
    """Write the systemd units that record an interface and send its captures."""
    from hypersum.capture.names import tap_in
    from hypersum.deploy import tap_units
    from hypersum.deploy.recorder import Recorder
    from hypersum.protocol.config import ClientConfig, load
    from hypersum.store import durable
    from hypersum.tap.sender import require_tap_name

    require_tap_name(tap := tap_in(folder) if tap is None else tap)
    if (client := load(store, ClientConfig)).tap not in ("", tap):
        raise HypersumError(f"{store} is for the tap {client.tap!r}, not {tap!r}: give that tap's, or --tap")
    ports = tuple(sorted(tap_units.upload_ports(client).union(port or ())))
    (recorder := Recorder(interface, absolute(folder), user, ports, snap, rotate)).check()
    program = str(Path(sys.executable).with_name("hypersum"))
    units = tap_units.units(tap, recorder, absolute(store), program, until_archived=until_archived)
    durable.make_folder(directory)
    for name, text in units.items():
        with durable.writing(directory / name, 0o644) as file:
            file.write(text.encode())
    note(f"Wrote two units in {directory}. The recorder turns offloading off on {interface}.")
    note(f"Stop any other writer of {interface}, and run:")
    note(f"  systemctl daemon-reload && systemctl enable --now {shlex.join(units)}")


def record(
    folder: Spool,
    interface: Interface,
    user: User = USER,
    snap: Snap = SNAP_BYTES,
    rotate: Rotate = ROTATE_S,
    port: Annotated[
        list[int],
        typer.Option(metavar="N", min=1, max=65535, help="Leave out this machine's uploads to this port."),
    ] = [NODE_PORT],  # noqa: B006
) -> None:
    """Run tcpdump as the only writer of an interface and of a folder."""
    from hypersum.deploy.recorder import Recorder

    def on_note(text: str) -> None:
        with suppress(OSError):  # Its log may be on the disk that is full.
            os.write(2, f"{text}\n".encode(errors="surrogateescape"))

    for number in signal.SIGTERM, signal.SIGINT:  # It unwinds, so that tcpdump has ended first.
        signal.signal(number, lambda *_: sys.exit(0))
    status = Recorder(interface, absolute(folder), user, tuple(port), snap, rotate).run(on_note)
    raise typer.Exit(status if status >= 0 else 128 - status)
