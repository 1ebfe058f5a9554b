"""Requests as any program might make them, with no retries."""

import ssl
import tomllib
from contextlib import closing
from http.client import HTTPSConnection


def request(cluster, method, path, body=None, node=0):
    """Return the connection, for a `with`, once the request has been sent."""
    context = ssl.create_default_context(
        cadata=tomllib.loads(cluster.client_file.read_text())["ca_certificate"]
    )
    link = HTTPSConnection(cluster.nodes[node].address, context=context, timeout=60)
    link.request(method, path, body, {"Authorization": f"Bearer {cluster.config.admin_token}"})
    return closing(link)
