"""`hypersum cluster`: starting, stopping, setting up and recovering a cluster."""

import signal
import sys
import time
from contextlib import suppress
from enum import StrEnum
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from hypersum.cli.common import (
    AlsoNamed,
    Json,
    Store,
    connect,
    count_text,
    note,
    print_json,
    print_table,
    require_folder_for,
)
from hypersum.errors import Denied, HypersumError, Unavailable
from hypersum.paths import exists

if TYPE_CHECKING:
    from hypersum.deploy.local import LocalCluster

POLL_S = 0.5
NOTICE_S = 4.0


class Backend(StrEnum):
    SQLITE = "sqlite"
    ETCD = "etcd"


class Founding(StrEnum):
    CATALOG = "catalog"
    DISKS = "disks"


Directory = Annotated[Path, typer.Option("--dir", help="The cluster's folder.")]
Changes = Annotated[
    list[str] | None, typer.Option("--set", metavar="NAME=VALUE", help="Change a setting. May be repeated.")
]


def up(
    directory: Directory,
    nodes: Annotated[int | None, typer.Option(help="How many. Default: as before, or 3.")] = None,
    catalog: Annotated[Backend | None, typer.Option(help="Default: as before, or sqlite.")] = None,
    control_nodes: Annotated[int | None, typer.Option(help="3 or 5. Default: as before, or 3.")] = None,
    detach: Annotated[bool, typer.Option("--detach", help="Return, and leave the nodes running.")] = False,
    changes: Changes = None,
) -> None:
    """Start a cluster on this machine, or the folder's cluster again. Writes DIR/client.toml."""
    from hypersum.deploy import local
    from hypersum.deploy.local_processes import find_nodes
    from hypersum.deploy.setup import CONFIG_FILE

    for stop_signal in (signal.SIGTERM, signal.SIGHUP):
        if signal.getsignal(stop_signal) is not signal.SIG_IGN:  # As under nohup.
            signal.signal(stop_signal, signal.default_int_handler)
    settings = local.read_settings(directory).changed(changes or ())
    cluster = local.up(directory, nodes, catalog.value if catalog else None, settings, control_nodes)
    try:
        _describe(cluster)
        if not detach:
            note("Press Ctrl-C to stop it.")
            while find_nodes(cluster.directory / CONFIG_FILE):
                time.sleep(POLL_S)
            note("Every node has stopped.")
    except KeyboardInterrupt:
        signal.signal(signal.SIGINT, signal.SIG_IGN)
        down(directory)


def _describe(cluster: "LocalCluster") -> None:
    count, copies = len(cluster.nodes), cluster.status.copies
    note(f"{count} {'node is' if count == 1 else 'nodes are'} up. Use --store {cluster.client_file}")
    if copies < 3:
        kept = "1 copy, so losing the node" if copies == 1 else "2 copies, so losing both nodes"
        note(f"It keeps only {kept} loses data. Three nodes or more survive the loss of any two nodes.")
    if len(cluster.config.etcd_members) == 1:
        note("Its catalog has one etcd member, and stops whenever node 0 does.")
    if cluster.status.halted:
        note(f"It is halted: {cluster.status.halted}")


def down(directory: Directory) -> None:
    """Stop a cluster that `cluster up` started. Its data stays."""
    from hypersum.deploy import local

    count = local.down(directory)
    note(f"Stopped {count} node{'' if count == 1 else 's'}.")


def init(
    directory: Annotated[Path, typer.Option("--dir", help="A new folder for the cluster's files.")],
    control: Annotated[
        list[str],
        typer.Option(metavar="HOST[:PORT]", help="A control machine. Give five, or three for a small site."),
    ],
    port: Annotated[int, typer.Option(min=1, max=65535, help="The nodes' port.")] = 7400,
    etcd_client_port: Annotated[int, typer.Option(min=1, max=65535)] = 7401,
    etcd_peer_port: Annotated[int, typer.Option(min=1, max=65535)] = 7402,
    program: Annotated[
        str | None, typer.Option(help="Where the machines have `hypersum`. Default: where this one does.")
    ] = None,
    changes: Changes = None,
) -> None:
    """Write the config, certificates, tokens and systemd unit for a cluster of several machines."""
    from hypersum.deploy import setup
    from hypersum.protocol.config import Settings

    program = program or str(Path(sys.executable).with_name("hypersum"))
    setup.init(
        directory,
        _hosts(control),
        port=port,
        etcd_client_port=etcd_client_port,
        etcd_peer_port=etcd_peer_port,
        program=program,
        settings=Settings().changed(changes or ()),
    )
    note(f"Make each machine's key with `hypersum cluster enroll HOST... --dir {directory}`.")
    note("Copy it, cluster.toml and ca.pem to /etc/hypersum on that machine, and run:")
    note(f"  hypersum node --config /etc/hypersum/cluster.toml --dir /var/lib/hypersum --address HOST:{port}")
    note(f"or install {setup.UNIT_FILE}, which runs {program}.")
    note(f"Once the control nodes run, start the cluster with `hypersum cluster found --dir {directory}`.")
    note(f"Keep {setup.CLIENT_FILE}: it holds the admin token. ca.key stays here too.")


def enroll(
    hosts: Annotated[list[str], typer.Argument(metavar="HOST...", help="As in each node's --address.")],
    directory: Annotated[Path, typer.Option("--dir", help="The folder that `cluster init` wrote.")],
    also_named: AlsoNamed = None,
) -> None:
    """Make a key for each of these machines, in DIR/machines/HOST.pem. The cluster needn't be running."""
    from hypersum.deploy import enrolling

    paths = enrolling.enroll(directory, _hosts(hosts), also_named or ())
    note(f"Wrote {count_text(len(paths), 'key')} in {paths[0].parent}.")
    note("Copy each to its own machine alone, as /etc/hypersum/machine.pem.")


def revoke(host: Annotated[str, typer.Argument(help="As it was enrolled.")], store: Store) -> None:
    """Shut a worker's machine out, as when it is stolen. It needs a new key to come back."""
    from hypersum.protocol import api

    with connect(store) as cluster:
        nodes = cluster.call(api.RevokeMachine(host, int(time.time())))
        members = cluster.call(api.NODES_ONLY).roster.members
    time.sleep(1)  # Keys are dated in whole seconds, and one that is made next must count as a later one.
    if ids := " ".join(nodes):
        note(f"{host} is shut out. `hypersum cluster drain {ids}` has its copies made again at once.")
    else:
        note(f"No node has the address {host} now, so check that this is the name that was enrolled.")
        note("A worker's key of that name is refused, unless it never joined and a faster clock dated it.")
        note("If it was a control machine, that is not enough: replace the authority (docs/operations.md).")
    if (dated_s := max((m.enrolled_s for m in members if m.id in nodes), default=0)) > time.time():
        when = time.strftime("%Y-%m-%d %H:%M:%S UTC", time.gmtime(dated_s))
        note(f"A fast clock dated its key {when}. A new key is taken only if it is dated later.")
    note("Replace the tokens that it may have seen.")


def found(
    directory: Annotated[Path, typer.Option("--dir", help="The folder that `cluster init` wrote.")],
    timeout: Annotated[float, typer.Option(min=0, help="Seconds to wait for the control nodes.")] = 600,
) -> None:
    """Have a new cluster start to serve. This is done once: an empty catalog may be one that was lost."""
    from hypersum.deploy.founding import found_once

    if halted := found_once(directory, timeout).halted:
        raise HypersumError(f"the cluster is not a new one: {halted}")
    note("The cluster is founded.")


def grow(
    directory: Annotated[Path, typer.Option("--dir", help="The folder that `cluster init` wrote.")],
    control: Annotated[
        list[str], typer.Option(metavar="HOST[:PORT]", help="A new control machine. Give two.")
    ],
) -> None:
    """Add two control machines to a cluster's three, so that it survives the loss of any two."""
    from hypersum.deploy import local, setup

    if local.read_nodes(directory):
        raise HypersumError(f"{directory}: runs on this machine, so use `cluster up --control-nodes 5`")
    added = " ".join(entry.id for entry in setup.grow(directory, _hosts(control)).control[-2:])
    note(f"Copy the new cluster.toml from {directory} to every machine. Start the two new nodes, and run:")
    note(f"  hypersum cluster wait {added}")
    note("Then restart the other nodes one at a time, with `cluster wait` after each.")


def new_disk(
    folders: Annotated[list[Path], typer.Argument(metavar="FOLDER...", help="As in each node's --dir.")],
    used: Annotated[
        bool, typer.Option("--used", help="They hold a node's data: a copy, or a disk that was replaced.")
    ] = False,
) -> None:
    """Let folders on this machine take the place of disks that are lost, replaced or moved. It holds once."""
    from hypersum.node.label import declare_new, has_served
    from hypersum.node.seat import require_mounted

    # So a script that gave this word at every start would fail at the first ordinary one.
    if not used and (served := next(filter(has_served, folders), None)):
        raise HypersumError(
            f"{served} is a disk that has served: just start its node. "
            "Only if that waits, because this is a copy or was replaced, add --used"
        )
    for folder in folders:
        require_mounted(folder)
        declare_new(folder)
        note(f"{folder}: declared a new disk. Its node may be waiting already, or be started now.")


def _hosts(options: list[str]) -> list[str]:
    return [host.strip() for hosts in options for host in hosts.split(",")]


def wait(
    store: Store,
    nodes: Annotated[
        list[str] | None, typer.Argument(metavar="[NODE]...", help="Default: all that aren't draining.")
    ] = None,
    timeout: Annotated[float, typer.Option(min=0, help="Seconds to wait.")] = 600,
    may_stop: Annotated[
        str | None, typer.Option(metavar="ZONE", help="Wait until this whole zone may be stopped instead.")
    ] = None,
) -> None:
    """Return when nodes are in service, so that the next one can be restarted."""
    from hypersum.client.health import wait_for_nodes
    from hypersum.client.machines import nodes_named
    from hypersum.client.zones import wait_until_may_stop
    from hypersum.protocol import api

    with connect(store) as cluster:
        if may_stop is not None:
            if nodes:
                raise HypersumError("give nodes or --may-stop, not both")
            wait_until_may_stop(cluster, may_stop, timeout)
            return note(f"Zone {may_stop} may be stopped now.")
        with suppress(Unavailable):
            members = cluster.call(api.NODES_ONLY, patience_s=POLL_S).roster.members
            nodes = nodes_named(nodes or (), members)
            for node in sorted(set(nodes) - {member.id for member in members}):
                note(
                    f"No node {node} has joined yet. If one should have, spell it as `hypersum status` does."
                )
        wait_for_nodes(cluster, nodes or (), timeout)
        with suppress(Unavailable):
            if halted := cluster.call(api.NODES_ONLY, patience_s=POLL_S).halted:
                note(f"The cluster is halted: {halted}")


def drain(
    nodes: Annotated[
        list[str], typer.Argument(metavar="NODE...", help="Ids, or a machine with several disks.")
    ],
    store: Store,
    timeout: Annotated[float, typer.Option(min=0, help="Seconds to wait.")] = 86400,
) -> None:
    """Move nodes' copies to other nodes, and return when they can be switched off."""
    from hypersum.client import draining
    from hypersum.client.machines import nodes_named
    from hypersum.protocol import api

    with connect(store) as cluster:
        nodes = nodes_named(nodes, cluster.call(api.NODES_ONLY).roster.members)
        draining.drain(cluster, nodes, timeout, note)


def backup(
    out: Annotated[Path, typer.Argument(metavar="FILE", help="Where to write it.")], store: Store
) -> None:
    """Save the catalog: receipts, pointers, nodes, taps and tokens. Matrices and captures aren't in it."""
    from hypersum.deploy import backups
    from hypersum.protocol import api

    require_folder_for(out)
    with connect(store) as cluster:
        if halted := cluster.call(api.NODES_ONLY).halted:
            fate = "is kept" if exists(out) else "is not written"
            raise HypersumError(f"{out}: {fate}, since the catalog is halted: {halted}")
        count = backups.write(out, backups.taken_from(cluster), cluster.config.ca_certificate)
    note(f"Saved {count:,} records in {out}.")


def restore(
    store: Store,
    source: Annotated[
        Path | None, typer.Argument(metavar="[FILE]", help="The newest backup, if any.")
    ] = None,
    without: Annotated[
        int, typer.Option(min=0, help="Give up this many absent nodes, and whatever only they hold.")
    ] = 0,
    prefer: Annotated[
        Founding | None, typer.Option(help="Which stands, if the cluster has been founded twice.")
    ] = None,
    no_backup: Annotated[
        bool, typer.Option("--no-backup", help="On the disks of 0.4.0, do without its taps and tokens.")
    ] = False,
    trust_unsigned: Annotated[
        bool, typer.Option("--trust-unsigned", help="Believe a journal or a loss that has no proof.")
    ] = False,
    as_json: Json = False,
) -> None:
    """Recover a halted catalog from the nodes' disks, and from a backup if there is one."""
    from hypersum.client.status import read_status
    from hypersum.deploy import backups
    from hypersum.protocol import api

    with connect(store) as cluster:
        if source:
            backups.check(source, cluster.config.ca_certificate)
        # A cluster that has just started may not yet have heard from the node that shows the loss.
        deadline = time.monotonic() + NOTICE_S
        while not (status := cluster.call(api.NODES_ONLY)).halted and time.monotonic() < deadline:
            time.sleep(POLL_S)
        if status.halted or (trust_unsigned and status.upkeep.doubted):
            call = api.Restore({}, without, prefer.value if prefer else None, no_backup, trust_unsigned)
            try:
                days = backups.restore(cluster, call, source)
            except Denied as denial:
                # Only a catalog that is believed again calls a token revoked. Any one denies a wrong role.
                with suppress(Denied):
                    if cluster.call(api.NODES_ONLY).halted:
                        raise HypersumError(f"nothing was restored: {denial}") from None
                return note("Restored, and this token is revoked again. Run `hypersum health` with another.")
            doubt = " Some days may be incomplete, and their readers will say so."
            note("Restored." + doubt * any(day.doubtful for day in days))
        else:
            days = list(read_status(cluster, api.GetStatus()).days)
            note("The catalog isn't halted, so nothing was changed.")
    if as_json:
        print_json(days)
    else:
        rows = [(day.day, day.receipts, day.packets, day.version) for day in days]
        print_table(("day", "receipts", "packets", "version"), rows)


def register(app: typer.Typer) -> None:
    group = typer.Typer(no_args_is_help=True, help="Start, stop, set up and recover a cluster.")
    for command in (up, down, init, enroll, revoke, found, grow, new_disk, wait, drain, backup, restore):
        group.command()(command)
    app.add_typer(group, name="cluster")
