"""A line in the node's log for each admin call, question and reading of kept captures, with its token."""

import logging
from typing import Any

from aiohttp import web
from msgspec.structs import asdict

from hypersum.plan.stored import CAPTURES
from hypersum.protocol import api
from hypersum.protocol.asking import ROUTE

log = logging.getLogger(__name__)

TOKEN_NAME = web.RequestKey("token_name", str)
CALL = web.RequestKey[api.Call[Any]]("call")
QUESTION = web.RequestKey[object]("question")
_JOB = web.RequestKey("job", bool)
_CAPTURE_JOBS = b"ReadPlans-", b"ReadPieces-"  # The tags of those in `analysis/kept/`. Jobs may be nested.
_UNSAID = "secret", "backup", "part", "stamp", "grant", "version"


def note_job(request: web.Request, body: bytes) -> None:
    """Have a request logged if it is a job that reads captures, as those of `packets` and `drill` do."""
    if request.path.startswith("/v1/jobs/") and any(tag in body for tag in _CAPTURE_JOBS):
        request[_JOB] = True


def reads_captures(request: web.Request) -> bool:
    """That of a job shows only once its body has been read."""
    path = request.path
    return (
        path in ("/v1/captures", api.Recount.route())
        or path.startswith(f"/v1/blobs/{CAPTURES}/")
        or _JOB in request
    )


def record(request: web.Request, role: api.Role, status: int) -> None:
    """Log a request that has ended, if it is of those kinds. Status 0 means that its caller went away."""
    is_read = reads_captures(request) and request.path != api.Recount.route()  # That gives out no packet.
    kind = (
        "admin call"
        if role == "admin"
        else "question"
        if request.path == ROUTE
        else "captures read" * is_read
    )
    if kind and TOKEN_NAME in request:
        fields: dict[str, object] = {"token": request[TOKEN_NAME], "from": request.remote}
        fields |= {"path": request.path_qs, "status": status}
        if call := request.get(CALL):
            fields["call"] = {name: value for name, value in asdict(call).items() if name not in _UNSAID}
        if QUESTION in request:
            fields["question"] = request[QUESTION]
        if kind == "question" and (said := request.headers.getall("X-Forwarded-For", [])):
            fields["forwarded_for"] = ", ".join(said)
        log.info(kind, extra={"fields": fields})
