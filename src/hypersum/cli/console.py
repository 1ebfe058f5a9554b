"""`hypersum console`."""

from pathlib import Path
from typing import Annotated

import typer

from hypersum.cli.common import Store, note
from hypersum.cli.hunting import Home, KnownFile, Watch
from hypersum.cli.selection import LabelFiles, open_labels
from hypersum.errors import HypersumError


def register(app: typer.Typer) -> None:
    app.command()(console)


def console(
    store: Store,
    host: Annotated[str, typer.Option(help="Where to listen. Beyond loopback needs TLS.")] = "127.0.0.1",
    port: Annotated[int, typer.Option(min=0, max=65535, help="0 takes any free port.")] = 8470,
    certificate: Annotated[Path | None, typer.Option(help="A PEM certificate chain, for TLS.")] = None,
    key: Annotated[Path | None, typer.Option(help="Its private key, if it is in another file.")] = None,
    labels: LabelFiles = None,
    home: Home = None,
    known: KnownFile = None,
    watch: Watch = None,
) -> None:
    """Serve a web page for watching a day fill, and for hunting in it."""
    import asyncio
    import ipaddress
    import socket
    import ssl

    from hypersum.analysis.hunt.site_files import SiteFiles
    from hypersum.console.server import Console, serve

    tls = None
    try:
        if certificate:
            tls = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)
            tls.load_cert_chain(certificate, key)
        addresses = [ipaddress.ip_address(found[4][0]) for found in socket.getaddrinfo(host, port)]
    except OSError as error:
        raise HypersumError(
            f"can't listen on {host!r}: {error}: check --host, --certificate and --key"
        ) from None
    if not tls and not all(address.is_loopback for address in addresses):
        raise HypersumError(f"on {host}, tokens would cross the network in the clear: add --certificate")
    server = Console(store, open_labels(labels), SiteFiles(home, known, watch, note))

    def announce(bound_port: int) -> None:
        name = socket.gethostname() if addresses[0].is_unspecified else f"[{host}]" if ":" in host else host
        note("Open this link, and keep it to yourself: it reads all that you can. Ctrl-C stops the console.")
        print(
            f"{'https' if tls else 'http'}://{name}:{bound_port}/#token={server.access.own_token}", flush=True
        )

    try:
        asyncio.run(serve(server, host, port, tls, announce))
    except OSError as error:
        raise HypersumError(f"can't listen on port {port}: {error.strerror}: choose another --port") from None
