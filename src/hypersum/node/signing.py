"""Signing and checking what is said through workers.

That is the coordinator's heartbeats, deletions, tokens and journal, and each node's word on what it holds.
"""

import hashlib
from functools import cached_property
from typing import TYPE_CHECKING, Any, TypeVar

from msgspec.structs import replace

from hypersum.errors import Denied
from hypersum.plan import records
from hypersum.protocol.api import Call, Member, Signed
from hypersum.protocol.config import host_of
from hypersum.protocol.messages import Echo, Heartbeat
from hypersum.protocol.repairs import Vouch
from hypersum.protocol.tls import Identity, checksum
from hypersum.protocol.tls_names import plain_host
from hypersum.protocol.view import Tokens, View

if TYPE_CHECKING:
    from hypersum.protocol.signatures import Signatures

C = TypeVar("C", bound=Call[Any])
SIGNED_JOURNAL = b"hssign01"  # Then come a signature's length in two bytes, the signature, and a batch.


def view_digest(view: View) -> bytes:
    return hashlib.sha256(records.encode(view)).digest()


def _text(value: Signed[Any] | Tokens, node: str = "") -> bytes:
    """A heartbeat is for all nodes, and relays fill in two of its fields. Any other call is for one node."""
    if isinstance(value, Heartbeat):
        value, node = replace(value, via="", follows_s=0), ""
    value = records.decode(records.encode(value), type(value))  # A float's field may hold an int until then.
    return records.encode((type(value).__name__, node, replace(value, signature=b"")))


class Signing:
    """Nothing is signed until some node is enrolled, since only those check."""

    def __init__(self, identity: Identity | None = None) -> None:
        self._identity = identity
        self._view: View | None = None
        self._of_view: tuple[bytes, bytes] | None = None  # Its digest, and the signature of its tokens.

    @cached_property
    def _signatures(self) -> "Signatures":
        from hypersum.protocol.signatures import Signatures

        assert self._identity
        return Signatures(self._identity.pem, self._identity.ca_pem)

    def heartbeat(self, beat: Heartbeat, view: View) -> Heartbeat:
        if view is not self._view:
            self._view, self._of_view = view, None
            if any(member.enrolled_s for member in view.members):
                self._of_view = view_digest(view), self._signatures.sign(_text(Tokens.of(view.grants)))
        if not self._of_view:
            return beat
        return self.signed(replace(beat, view_digest=self._of_view[0], tokens_signature=self._of_view[1]), "")

    def signed(self, call: C, node: str) -> C:
        if self._of_view and isinstance(call, Signed):
            return replace(call, signature=self._signatures.sign(_text(call, node)))
        return call

    def require(self, call: Signed[Any], node: str) -> None:
        if not self._signatures.is_by_control(_text(call, node), call.signature):
            raise Denied(f"only a coordinator may send {type(call).__name__}, and none has signed this one")

    def vouch(self, call: Vouch, reply: bytes) -> bytes:
        return self._signatures.sign(records.encode(("Vouch", call, reply)))

    def has_vouched(self, member: Member, call: Vouch, reply: bytes, signature: bytes) -> bool:
        """Whether its machine has signed, and with no key that an enrolment has since replaced."""
        signer = self._signatures.signer(records.encode(("Vouch", call, reply)), signature)
        host = plain_host(host_of(member.address))
        return bool(signer and signer.host == host and signer.issued_s >= member.enrolled_s)

    def believed(self, echo: Echo) -> Echo:
        """Drop the tokens that a disk claims to remember, unless a coordinator once signed them."""
        if not (echo.tokens and self._identity and self._identity.enrolled_s):
            return echo
        is_true = self._signatures.is_by_control(_text(echo.tokens), echo.tokens.signature)
        return echo if is_true else replace(echo, tokens=None)

    @cached_property
    def journal_authority(self) -> str:
        """Under which this node signs and checks the journal's blobs. Only an enrolled one does."""
        return checksum(self._identity.ca_pem) if self._identity and self._identity.enrolled_s else ""

    def journal_blob(self, batch: bytes) -> bytes:
        if not self.journal_authority:
            return batch
        signature = self._signatures.sign(SIGNED_JOURNAL + batch)
        return SIGNED_JOURNAL + len(signature).to_bytes(2) + signature + batch

    def batch_in(self, blob: bytes) -> tuple[bytes, bool]:
        """Return the batch in a blob of the journal, and whether a worker could have made it up."""
        signature, batch = b"", blob.removeprefix(SIGNED_JOURNAL)
        if len(batch) < len(blob):
            end = 2 + int.from_bytes(batch[:2])
            signature, batch = batch[2:end], batch[end:]
        is_true = not self.journal_authority or self._signatures.is_by_control(
            SIGNED_JOURNAL + batch, signature
        )
        return batch, not is_true
