"""`hypersum node`."""

import os
from pathlib import Path
from typing import Annotated

import typer

from hypersum.cli.common import AlsoNamed, count_text, note
from hypersum.errors import Denied, HypersumError


def node(
    config: Annotated[Path, typer.Option(help="The cluster.toml that every node shares.")],
    folder: Annotated[Path, typer.Option("--dir", help="Where this node keeps its data.")],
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
    check: Annotated[
        bool, typer.Option("--check", help="Only check its files and options. It may be running meanwhile.")
    ] = False,
) -> None:
    """Run one node in the foreground."""
    import gc
    import resource

    import uvloop

    from hypersum.analysis.requests import run_job
    from hypersum.deploy.addresses import member_at
    from hypersum.deploy.cores import usable_cores
    from hypersum.deploy.service import notify_ready
    from hypersum.matrix.cells import reuse_memory
    from hypersum.protocol.config import ClusterConfig, host_of, load
    from hypersum.server import logs
    from hypersum.server.front import Front
    from hypersum.server.node import Node
    from hypersum.server.routes import Routes

    cluster = load(config, ClusterConfig)
    host = (listen[-1] if listen else host_of(address)).strip("[]")
    cores = cores or usable_cores()
    me = member_at(
        cluster, address, listen=host, node_id=node_id, zone=zone, cores=cores, machine=machine or ""
    )

    if check:
        from hypersum.deploy.setup import check_files

        check_files(cluster, config.parent, me, also_named or ())
        role = "control node" if me.control else "worker"
        return note(f"{config}: sound, for {role} {me.id} with {count_text(cores, 'core')}")

    os.umask(0o077)  # Captures are private, and the machine's other users have no token.
    logs.configure()
    reuse_memory()
    # A coordinator has a connection from every sender, which passes the usual soft limit.
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    node = (Front if cores > 1 else Node)(cluster, config.parent, folder, me, also_named=also_named or ())
    node.run_job = run_job
    gc.freeze()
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
