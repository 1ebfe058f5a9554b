"""Errors, sorted by remedy. Each message names the object, the cause and what to do."""


class HypersumError(Exception):
    """Something a user can act on. `status` is how the HTTP API reports it."""

    status = 400
    code = ""  # Tells it from the other errors with its status.


class Refused(HypersumError):
    """The input can't be counted. Sending it again won't help."""

    status = 422


class Copy(Refused):
    """All that a file would add is counted already, and its tap has one writer. So nothing waits for it."""

    code = "copy"


class CopiedAppend(Refused):
    """All of an append's records are counted already. Send it again with what follows it in its file."""

    code = "copied-append"


class ChainEnded(Refused):
    """An append continues packets that the cluster doesn't hold. Send the file from its beginning."""

    status = 409


class PartlyCounted(Refused):
    """A file is counted, but for its stray times in days that can't judge them. Its tap must keep it."""

    status = 424


class Stale(HypersumError):
    """The call was held up, or overtaken by another, and nothing was done. Repeat it with a new stamp."""

    status = 412


class Denied(HypersumError):
    """The token is missing, revoked or of the wrong role."""

    status = 403


class OtherTap(Denied):
    """The token is sound, but is for another tap."""

    code = "other-tap"


class NotFound(HypersumError):
    """The day, version or blob isn't there, or has expired."""

    status = 404


class BackupMissing(NotFound):
    """The coordinator lacks a part of the backup that a restore names. Send them all again."""

    code = "backup-missing"


class Wide(HypersumError):
    """A few rows turn out to fill whole tiles. Ask for them again as a wide question."""

    code = "wide"


class Unavailable(HypersumError):
    """A peer is absent or busy, so the outcome is unknown. Try again."""

    status = 503


class Busy(Unavailable):
    """The coordinator says "not now", and why. Try again later, not elsewhere."""

    status = 429


class DiskFull(Unavailable):
    """The node keeps its remaining room for publication. Try another."""

    status = 507


class Corrupt(HypersumError):
    """Stored bytes fail their checksum. Quarantine them and use another copy."""

    status = 502


class InvariantError(HypersumError):
    """A count doesn't add up. Stop rather than publish it."""

    status = 500


def from_status(status: int, message: str, code: str = "") -> HypersumError:
    """Rebuild the error that a node reported."""
    final = Refused, ChainEnded, PartlyCounted, Stale, Denied, NotFound, Corrupt, InvariantError
    kinds = *final, Unavailable, Busy, DiskFull
    general = {kind.status: kind for kind in kinds}.get(status, HypersumError)
    coded = OtherTap, Copy, CopiedAppend, BackupMissing, Wide
    return {kind.code: kind for kind in coded}.get(code, general)(message)
