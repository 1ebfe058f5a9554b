"""Asking one of a node's routes."""

import contextlib
import http.client
import ssl

from hypersum.node.transport import peer_headers


def ask(cluster, node, route, token, body=b"malformed text"):
    """The body is malformed, so that a request which is let in does nothing."""
    context = ssl.create_default_context(cafile=cluster.directory / "ca.pem")
    with contextlib.closing(http.client.HTTPSConnection(node.address, context=context)) as connection:
        headers = peer_headers(token) if token else {}
        connection.request(*route.split(), None if route.startswith("GET") else body, headers)
        response = connection.getresponse()
        return response.status, response.read().decode(errors="replace")
