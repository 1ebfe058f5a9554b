"""A line in the node's log for each admin call and each reading of kept captures, with the token's name."""

import logging
from typing import Any

from aiohttp import web
from msgspec.structs import asdict

from hypersum.plan.stored import CAPTURES
from hypersum.protocol import api

log = logging.getLogger(__name__)

TOKEN_NAME = web.RequestKey("token_name", str)
CALL = web.RequestKey[api.Call[Any]]("call")
_JOB = web.RequestKey("job", bool)
_CAPTURE_JOBS = b"ReadPlans-", b"ReadPieces-"  # The tags of those in `analysis/kept/`. Jobs may be nested.
_UNSAID = "secret", "backup", "stamp", "grant", "version"


def note_job(request: web.Request, body: bytes) -> None:
    """Have a request logged if it is a job that reads captures, as those of `packets` and `drill` do."""
    if request.path.startswith("/v1/jobs/") and any(tag in body for tag in _CAPTURE_JOBS):
        request[_JOB] = True


def record(request: web.Request, role: api.Role, status: int) -> None:
    """Log a request that has ended, if it is of those kinds. Status 0 means that its caller went away."""
    path = request.path
    is_admin = role == "admin"
    is_download = path == "/v1/captures" or path.startswith(f"/v1/blobs/{CAPTURES}/")
    if (is_admin or is_download or _JOB in request) and TOKEN_NAME in request:
        fields: dict[str, object] = {"token": request[TOKEN_NAME], "from": request.remote}
        fields |= {"path": request.path_qs, "status": status}
        if call := request.get(CALL):
            fields["call"] = {name: value for name, value in asdict(call).items() if name not in _UNSAID}
        log.info("admin call" if is_admin else "captures read", extra={"fields": fields})
