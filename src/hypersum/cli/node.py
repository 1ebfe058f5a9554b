"""`hypersum node`."""

import os
from pathlib import Path
from typing import Annotated

import typer


def node(
    config: Annotated[Path, typer.Option(help="The cluster.toml that every node shares.")],
    folder: Annotated[Path, typer.Option("--dir", help="Where this node keeps its data.")],
    address: Annotated[str, typer.Option(help="HOST:PORT at which other nodes and clients reach it.")],
    node_id: Annotated[str | None, typer.Option("--id", help="Its name. The default is its address.")] = None,
    zone: Annotated[str, typer.Option(help="Machines of one zone may all fail together.")] = "default",
    cores: Annotated[int | None, typer.Option(min=1, help="The default is all. Each needs 1 GiB.")] = None,
    listen: Annotated[
        str | None, typer.Option(help="The host to listen on, if not that of --address.")
    ] = None,
) -> None:
    """Run one node in the foreground."""
    import gc
    import resource
    import socket

    import uvloop

    from hypersum.analysis.scan import RememberingScanner
    from hypersum.cluster.api import Member
    from hypersum.cluster.config import ClusterConfig, host_of, load
    from hypersum.cluster.server import logs
    from hypersum.cluster.server.node import Node
    from hypersum.cluster.server.routes import Routes
    from hypersum.matrix.cells import reuse_memory

    cluster = load(config, ClusterConfig)
    control = {entry.address: entry.id for entry in cluster.control}
    name = node_id or control.get(address, address)
    host = host_of(address).strip("[]")
    ip = str(socket.getaddrinfo(host, None)[0][4][0])
    me = Member(name, address, zone, cores or len(os.sched_getaffinity(0)), name in control.values(), ip)

    async def serve() -> None:
        node = Node(cluster, config.parent, folder, me)
        gc.freeze()
        await node.run(Routes(node, RememberingScanner()).application(), listen or host)

    os.umask(0o077)  # Captures are private, and the machine's other users have no token.
    logs.configure()
    reuse_memory()
    # A coordinator has a connection from every sender, which passes the usual soft limit.
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    uvloop.run(serve())
    os._exit(0)  # Threads may be blocked on uploads that will never go on, and nothing needs flushing.


def register(app: typer.Typer) -> None:
    app.command()(node)
