"""Founding a cluster's catalog, which nothing does unasked: an empty one may stand for one that was lost."""

import contextlib
import http.client
import tempfile
import time
from pathlib import Path

import msgspec

from hypersum.deploy.setup import CONFIG_FILE, UNFOUNDED_FILE
from hypersum.errors import HypersumError, Unavailable, from_status
from hypersum.node.transport import peer_headers, peer_route
from hypersum.paths import exists
from hypersum.plan import records
from hypersum.protocol import api
from hypersum.protocol.config import ClusterConfig, host_of, load
from hypersum.protocol.messages import FoundCatalog
from hypersum.protocol.tls import Identity

POLL_S = 0.2


class OwnCalls:
    """Calls that are made with the cluster's own secret, since any token may have been revoked."""

    def __init__(self, directory: Path) -> None:
        self.config = load(directory / CONFIG_FILE, ClusterConfig)
        host = host_of(self.config.control[0].address)
        with tempfile.TemporaryDirectory() as folder:
            self._context = Identity(self.config, directory, Path(folder), host).peer_context

    def status(self) -> api.ClusterStatus:
        body = self._post(
            self.config.control[0].address, api.GetStatus.route(), msgspec.json.encode(api.NODES_ONLY)
        )
        return msgspec.json.decode(body, type=api.ClusterStatus)

    def found(self, status: api.ClusterStatus) -> api.ClusterStatus:
        """Tell the coordinator of this status that an empty catalog is a new one, and return the next."""
        [address] = (member.address for member in status.roster.members if member.id == status.coordinator)
        self._post(address, peer_route(FoundCatalog), records.encode(FoundCatalog()))
        return self.status()

    def _post(self, address: str, route: str, request: bytes) -> bytes:
        connection = http.client.HTTPSConnection(address, context=self._context, timeout=2 * api.CALL_S)
        try:
            with contextlib.closing(connection):
                connection.request("POST", route, request, peer_headers(self.config.secret))
                response = connection.getresponse()
                body = response.read()
        except (OSError, http.client.HTTPException) as error:
            raise Unavailable(f"{address}: {error}") from error
        if response.status != 200:
            raise from_status(response.status, body.decode(errors="replace"))
        return body


def found(directory: Path, timeout_s: float) -> api.ClusterStatus:
    """Wait for a coordinator, and found its catalog."""
    calls, give_up_s = OwnCalls(directory), time.monotonic() + timeout_s
    while True:
        try:
            return calls.found(calls.status())
        except Unavailable as error:
            if time.monotonic() > give_up_s:
                raise Unavailable(f"no coordinator answers ({error}): start every control node") from error
        time.sleep(POLL_S)


def found_once(directory: Path, timeout_s: float) -> api.ClusterStatus:
    """A script that is run again after a loss must not have the cluster start afresh."""
    if not exists(mark := directory / UNFOUNDED_FILE):
        raise HypersumError(
            f"{directory}: holds no cluster that is yet to be founded. If its catalog is lost, start every "
            "node and run `hypersum cluster restore`. For a new cluster, run `hypersum cluster init` again"
        )
    status = found(directory, timeout_s)
    mark.unlink()
    return status
