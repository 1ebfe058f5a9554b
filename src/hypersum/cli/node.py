"""`hypersum node`."""

import os
import sys
from pathlib import Path
from typing import Annotated

import typer

from hypersum.cli.common import AlsoNamed, count_text, note
from hypersum.errors import Denied, HypersumError

# The garbage collector's thresholds. With Python's, passes over a day of appends take an eighth of a
# coordinator's time. The first two bound the pauses of the young passes, and the last keeps whole ones rare.
COORDINATORS_COLLECTIONS = 5000, 2, 100
COORDINATORS_SWITCH_S = 0.0002  # While a thread plans a round, the loop waits so long after each system call.


def node(
    config: Annotated[Path, typer.Option(help="The cluster.toml that every node shares.")],
    folders: Annotated[
        list[Path], typer.Option("--dir", help="Where it keeps its data. Give one for each of several disks.")
    ],
    address: Annotated[str, typer.Option(help="HOST:PORT at which other nodes and clients reach it.")],
    node_id: Annotated[str | None, typer.Option("--id", help="Its name. The default is its address.")] = None,
    zone: Annotated[str, typer.Option(help="Machines of one zone may all fail together.")] = "default",
    machine: Annotated[
        str | None, typer.Option(help="The machine that it runs on. The default is the HOST of --address.")
    ] = None,
    cores: Annotated[
        int | None, typer.Option(min=1, help="Default: all, up to its cgroup's quota. Each needs 1 GiB.")
    ] = None,
    # The systemd unit gives one, and an operator's OPTIONS may give another.
    listen: Annotated[
        list[str] | None,
        typer.Option(help="The host to listen on, if not that of --address. The last counts."),
    ] = None,
    also_named: AlsoNamed = None,
    catalog_dir: Annotated[
        Path | None, typer.Option(help="Where a control machine with several disks keeps the catalog.")
    ] = None,
    # It lets one disk stand in for several. It is off since a folder whose disk isn't mounted would then pass
    # for that disk. Give it only in a trial: see journal/many-disks.md.
    shared_disk: Annotated[
        bool, typer.Option("--shared-disk", help="For a trial: take each --dir for a disk, even on one.")
    ] = False,
    part: Annotated[str, typer.Option(hidden=True)] = "",  # ROLE:PLACE, from the service that starts it.
    check: Annotated[
        bool, typer.Option("--check", help="Only check its files and options. It may be running meanwhile.")
    ] = False,
) -> None:
    """Run a node in the foreground, or one for each of a machine's disks."""
    import gc
    import resource

    import uvloop
    from msgspec.structs import replace

    from hypersum.deploy import disks
    from hypersum.deploy.addresses import member_at
    from hypersum.deploy.cores import usable_cores
    from hypersum.deploy.service import notify_ready
    from hypersum.node.seat import require_mounted, seat_of
    from hypersum.protocol.config import ClusterConfig, host_of, load
    from hypersum.server import logs
    from hypersum.store.room import volume_of

    cluster = load(config, ClusterConfig)
    host = (listen[-1] if listen else host_of(address)).strip("[]")
    cores = cores or usable_cores()
    me = member_at(
        cluster, address, listen=host, node_id=node_id, zone=zone, cores=cores, machine=machine or ""
    )

    parts = disks.parts_of(cluster, me, folders, catalog_dir) if folders[1:] or catalog_dir else []
    if check:
        from hypersum.deploy.setup import check_files

        check_files(cluster, config.parent, me, also_named or ())
        role = "control node" if me.control else "worker"
        note(f"{config}: sound, for {role} {me.id} with {count_text(cores, 'core')}")
        for one in parts:
            note(f"{one.folder}: node {one.id} at {one.address}, with {count_text(one.cores, 'core')}")
        return None

    os.umask(0o077)  # Captures are private, and the machine's other users have no token.
    folder, (role, _, place) = folders[0], part.partition(":")
    logs.configure(**{"disk": str(folder)} if part else {})
    if parts:
        words = ["--config", str(config), "--zone", zone, "--listen", host, "--machine", me.machine]
        words += ["--shared-disk"] * shared_disk
        return disks.serve(parts, words + [f"--also-named={name}" for name in also_named or ()])
    require_mounted(folder)
    if part:
        disks.keep_place(folder, int(place))

    from hypersum.analysis.jobs.requests import run_job
    from hypersum.matrix.cells import reuse_memory
    from hypersum.server.front import Front
    from hypersum.server.node import Node
    from hypersum.server.routes import Routes

    reuse_memory()
    # A coordinator has a connection from every sender, which passes the usual soft limit.
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    volume = volume_of(folder, me.machine) if part and not shared_disk else ""
    me = replace(me, seat=seat_of(folder), role=role, volume=volume)
    node = (Front if cores > 1 else Node)(cluster, config.parent, folder, me, also_named=also_named or ())
    node.run_job = run_job
    gc.freeze()
    if me.control:
        gc.set_threshold(*COORDINATORS_COLLECTIONS)
        sys.setswitchinterval(COORDINATORS_SWITCH_S)
    if isinstance(node, Front):
        node.fork()
    try:
        uvloop.run(node.run(Routes(node).application(), host, notify_ready))
    except ExceptionGroup as failures:
        if denials := failures.subgroup(Denied):
            raise HypersumError(
                f"{config}: a control node refuses its secret or this machine's key "
                f"({denials.exceptions[0]}): copy the files again"
            ) from None
        if isinstance(first := failures.exceptions[0], HypersumError):
            raise first from None
        raise
    os._exit(0)  # Threads may be blocked on uploads that will never go on, and nothing needs flushing.


def register(app: typer.Typer) -> None:
    app.command()(node)
