"""The public HTTP API's messages. Any node takes any of them, over TLS, with a bearer token.

    POST /v1/<call>                         a `Call` as JSON, named in kebab case -> its reply
    PUT  /v1/captures/<tap>/<file>          a capture -> `Ack`
    GET  /v1/blobs/<blob>?offset=&size=     those bytes; with &lo=&hi= (hex), a slice of that tile
    POST /v1/captures                       a `Stored` as JSON -> the capture as it was sent

A failure is `{"error": message}` with the status of its class in `errors`. Every call may be
repeated safely, and answers or fails with Unavailable within `CALL_S`.

Each module has one family of calls with their replies. Use them all from here, as in `api.Publish`.
"""

# ruff: noqa: F403
from hypersum.protocol.api.access import *
from hypersum.protocol.api.archiving import *
from hypersum.protocol.api.calls import *
from hypersum.protocol.api.calls import Call
from hypersum.protocol.api.cluster import *
from hypersum.protocol.api.days import *
from hypersum.protocol.api.nodes import *
from hypersum.protocol.api.taps import *

CALLS = frozenset(
    kind for kind in list(globals().values()) if isinstance(kind, type) and issubclass(kind, Call)
)
ADMIN_ROUTES = frozenset(kind.route() for kind in CALLS if kind.role == "admin")
WHOLE_BLOBS = "/v1/whole-blobs/"


def needs_whole_token(method: str, path: str) -> bool:
    """Whether a client must send an admin's token itself. A node goes by each route's own role."""
    return method == "POST" and (path in ADMIN_ROUTES or path.startswith(WHOLE_BLOBS))
