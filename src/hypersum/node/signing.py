"""Signing and checking what is said through workers.

That is the coordinator's heartbeats, commits, deletions, tokens and journal, and each node's echoes and word
on what it holds.
"""

import hashlib
from functools import cached_property, lru_cache
from typing import TYPE_CHECKING, Any, TypeVar

from msgspec import DecodeError, msgpack
from msgspec.structs import replace

from hypersum.errors import Denied
from hypersum.plan import records
from hypersum.protocol.api import Call, Member, Signed
from hypersum.protocol.messages import Echo, Heartbeat
from hypersum.protocol.repairs import Vouch
from hypersum.protocol.tls import Identity, checksum
from hypersum.protocol.tls_names import key_host
from hypersum.protocol.view import Tokens, View
from hypersum.protocol.witness import Proof, Witness

if TYPE_CHECKING:
    from hypersum.protocol.signatures import KeyHolder, Signatures

C = TypeVar("C", bound=Call[Any])
SIGNED_JOURNAL = b"hssign01"  # Then come a signature's length in two bytes, the signature, and a batch.
PROVEN_JOURNAL = b"hsseen01"  # Likewise a `Proof` of the commit in the blob's name, before all of that.
PROOF_BYTES = len(PROVEN_JOURNAL) + 2 + 0xFFFF  # At most.


def view_digest(view: View) -> bytes:
    return hashlib.sha256(records.encode(view)).digest()


def _text(value: Signed[Any] | Tokens | Proof, node: str = "") -> bytes:
    """A heartbeat is for all nodes, and relays fill in two of its fields. Any other call is for one node."""
    if isinstance(value, Heartbeat):
        value, node = replace(value, via="", follows_s=0), ""
    value = records.decode(records.encode(value), type(value))  # A float's field may hold an int until then.
    return records.encode((type(value).__name__, node, replace(value, signature=b"")))


def _echo_text(echo: Echo, node: str, beat: Heartbeat) -> bytes:
    """Each heartbeat has a commit of its own, so no earlier echo can pass for this one's."""
    return msgpack.encode(("Echo", node, beat.witness, replace(echo, seal=b"")), order="deterministic")


def _is_own(signer: "KeyHolder | None", member: Member) -> bool:
    """Whether it is the member's machine, and with no key that an enrolment has since replaced."""
    return bool(signer and signer.host == key_host(member.address) and signer.issued_s >= member.enrolled_s)


def _framed(magic: bytes, head: bytes, rest: bytes) -> bytes:
    return magic + len(head).to_bytes(2) + head + rest


def _unframed(magic: bytes, blob: bytes) -> tuple[bytes, bytes]:
    if not blob.startswith(magic):
        return b"", blob
    start = len(magic) + 2
    end = start + int.from_bytes(blob[len(magic) : start])
    return blob[start:end], blob[end:]


def proof_in(blob: bytes) -> Proof | None:
    """Return what a blob of the journal begins with, unchecked."""
    try:
        return msgpack.decode(_unframed(PROVEN_JOURNAL, blob)[0], type=Proof)
    except (DecodeError, UnicodeDecodeError):
        return None


class Signing:
    """Nothing is signed until some node is enrolled, since only those check."""

    def __init__(self, identity: Identity | None = None) -> None:
        self._identity = identity
        self._view: View | None = None
        self._of_view: tuple[bytes, bytes] | None = None  # Its digest, and the signature of its tokens.
        self._written = Witness("", 0)  # As of its last heartbeat.
        self._signed_proof = lru_cache(1)(self._sign_proof)  # One commit acknowledges many uploads.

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
        self._written = Witness(view.lineage.term_of(beat.journalled, beat.witness.term_id), beat.journalled)
        beat = replace(beat, proof=self.proof(beat.witness) if beat.trusted else None)
        return self.signed(replace(beat, view_digest=self._of_view[0], tokens_signature=self._of_view[1]), "")

    def proof(self, witness: Witness, written: Witness | None = None) -> Proof | None:
        is_needed = self._of_view or self.journal_authority
        return self._signed_proof(Proof(witness, written or self._written)) if is_needed else None

    def _sign_proof(self, proof: Proof) -> Proof:
        return replace(proof, signature=self._signatures.sign(_text(proof)))

    def proves(self, proof: Proof | None, witness: Witness) -> bool:
        if not proof or proof.witness != witness:
            return False
        return self._signatures.is_by_control(_text(proof), proof.signature)

    def sealed(self, echo: Echo, node: str, beat: Heartbeat) -> Echo:
        if not beat.signature:
            return echo
        echo = records.decode(records.encode(echo), Echo)  # A float's field may hold an int until then.
        return replace(echo, seal=self._signatures.seal(_echo_text(echo, node, beat), beat.signature))

    def has_sealed(self, member: Member, echo: Echo, beat: Heartbeat) -> bool:
        return _is_own(self._signatures.sealer(_echo_text(echo, member.id, beat), echo.seal), member)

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
        return _is_own(self._signatures.signer(records.encode(("Vouch", call, reply)), signature), member)

    def believed(self, echo: Echo) -> Echo:
        """Drop the proof and the tokens that a disk claims to have, unless a coordinator signed them."""
        if echo.proof and not self.proves(echo.proof, echo.witness):
            echo = replace(echo, proof=None)
        is_enrolled = self._identity and self._identity.enrolled_s
        if not ((echo.tokens or echo.of_halts) and (is_enrolled or self._of_view)):
            return echo

        def is_true(tokens: Tokens) -> bool:
            return self._signatures.is_by_control(_text(tokens), tokens.signature)

        # Tokens may be from before the first enrolment. No machine can have been revoked by then.
        tokens = echo.tokens if echo.tokens and (not is_enrolled or is_true(echo.tokens)) else None
        return replace(echo, tokens=tokens, of_halts=tuple(filter(is_true, echo.of_halts)))

    @cached_property
    def journal_authority(self) -> str:
        """Under which this node signs and checks the journal's blobs. Only an enrolled one does."""
        return checksum(self._identity.ca_pem) if self._identity and self._identity.enrolled_s else ""

    def journal_blob(self, batch: bytes, witness: Witness) -> bytes:
        if self.journal_authority:
            batch = _framed(SIGNED_JOURNAL, self._signatures.sign(SIGNED_JOURNAL + batch), batch)
        proof = self.proof(witness)
        return _framed(PROVEN_JOURNAL, records.encode(proof), batch) if proof else batch

    def batch_in(self, blob: bytes) -> tuple[bytes, bool]:
        """Return the batch in a blob of the journal, and whether a worker could have made it up."""
        signature, batch = _unframed(SIGNED_JOURNAL, _unframed(PROVEN_JOURNAL, blob)[1])
        is_true = not self.journal_authority or self._signatures.is_by_control(
            SIGNED_JOURNAL + batch, signature
        )
        return batch, not is_true
