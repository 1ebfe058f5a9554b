"""What a node's disk remembers of the catalog: its last commit with the proof, its tokens, and halts.

By that an old catalog is noticed, and a restore learns what it must bring back.
"""

import asyncio
import time
from collections.abc import Callable, Iterable
from contextlib import suppress
from pathlib import Path

from msgspec.structs import replace

from hypersum.errors import Unavailable
from hypersum.node.label import NEW_DISK_FILE, Disk, copy_refusal, read_label, word_in, write_label
from hypersum.node.signing import proof_in
from hypersum.node.tenure import are_one_place
from hypersum.protocol.api.nodes import Tenure, Title
from hypersum.protocol.messages import Echo, Heartbeat
from hypersum.protocol.view import Grant, Tokens, View, revocations_in
from hypersum.protocol.witness import NO_COMMIT, Lineage, Proof, Witness, witness_of


def _is_behind(saved: Disk, wanted: Disk) -> bool:
    return saved.witness.commit < wanted.witness.commit or saved.journalled < wanted.journalled


class DiskMemory:
    def __init__(
        self,
        folder: Path,
        cluster: str,
        node: str,
        proves: Callable[[Proof | None, Witness], bool],
        place: str = "",
    ) -> None:
        self.folder, self._node, self._proves = folder, node, proves
        self.disk = read_label(folder, cluster)
        if self.disk.copy_of == node:
            raise copy_refusal(folder, node)
        if not (tenure := self.disk.tenure) or tenure.place != place:
            since_s = tenure.since_s if tenure and are_one_place(tenure.place, place) else time.time()
            self.disk = replace(self.disk, tenure=(tenure := Tenure(place, since_s)), word_s=0)
        self.tenure = tenure
        self._word_s = self._given_s = 0.0  # The date that its word counts from, and the one in its file.
        self.take_word()
        self.journal_blobs: Callable[[], Iterable[str]] = list  # Those on its disk.
        self.start_of: Callable[[str], bytes] = lambda _: b""  # Of one of those, as far as its proof.
        self.has_blobs: Callable[[], bool] = lambda: False
        self.require_disk: Callable[[], None] = lambda: None  # As in `Blobs`.
        self._saved: Disk | None = None  # By this run.
        self._saving, self._save_now = asyncio.Lock(), asyncio.Event()
        self._noted: View | None = None  # The last one of a trusted catalog, which the label is taken from.
        self._checked_term = ""  # The last that its journal blobs were compared with.

    @property
    def noted_term(self) -> str:
        return self._noted.term_id if self._noted else ""

    @property
    def title(self) -> Title:
        return Title(bool(self.disk.witness.commit or self.has_blobs()), max(self.disk.word_s, self._word_s))

    def take_word(self, refused_for_s: float = 0) -> None:
        """One that comes after a refusal is newer than the disk which that named, whatever the clocks say."""
        if (given_s := word_in(self.folder)) != self._given_s:
            self._given_s, self._word_s = given_s, given_s and max(given_s, refused_for_s + 1)
            self.tenure = replace(self.tenure, since_s=max(self.tenure.since_s, self._word_s))
            self.disk = replace(self.disk, tenure=self.tenure)

    @property
    def has_dropped_an_admin(self) -> bool:
        """Whether the saved label still names one, whose token a halted catalog would take from there."""
        saved, tokens = self._saved and self._saved.tokens, self.disk.tokens
        return bool(saved and tokens and saved is not tokens and not {*saved.admins} <= {*tokens.admins})

    @property
    def revocations(self) -> set[Grant]:
        return {grant for one in (self.disk.tokens, *self.disk.of_halts) if one for grant in one.revocations}

    def is_ahead_of(self, lineage: Lineage, term_id: str) -> bool:
        if term_id not in (self.disk.witness.term_id, self._checked_term):
            self._recall_journal(lineage, term_id)
            self._checked_term = term_id
        return lineage.lacks(self.disk.witness, self.disk.written, term_id)

    def testimony(self, disk: Disk, echo: Echo) -> Echo:
        """Return an echo with all that the `disk` knew when it was found to be ahead."""
        return replace(
            echo,
            ahead=disk.witness.commit,
            journalled=disk.journalled,
            down=disk.down,
            in_service=disk.in_service,
            tokens=disk.tokens,
            term_id=disk.witness.term_id,
            stayed=bool(self._noted and self._noted.term_id == disk.witness.term_id),
            journalled_in=disk.journalled_in,
            of_halts=disk.of_halts,
            proof=disk.proof,
        )

    def _believes(self, witness: Witness, proof: Proof | None) -> bool:
        """Once its commits come with proofs, one without may be a worker's invention."""
        return self._proves(proof, witness) or not self._proves(self.disk.proof, self.disk.witness)

    def _recall_journal(self, lineage: Lineage, term_id: str) -> None:
        """Take the highest commit that the catalog lacks, if a blob of the journal tells of that."""
        lost = [blob for blob in self.journal_blobs() if not lineage.includes(witness_of(blob), term_id)]
        known = -1 if lineage.includes(self.disk.witness, term_id) else self.disk.witness.commit
        for blob in sorted(lost, key=lambda blob: -witness_of(blob).commit):
            if (witness := witness_of(blob)).commit <= known:
                return
            if self._believes(witness, proof := proof_in(self.start_of(blob))):
                self.disk = replace(self.disk, witness=witness, proof=proof)
                return

    def _halts_beyond(self, tokens: Tokens) -> tuple[Tokens, ...]:
        return tuple(one for one in self.disk.of_halts if not one.revocations <= tokens.revocations)

    async def note_halt(self, heartbeat: Heartbeat, view: View) -> None:
        if revocations_in(view.grants) - self.revocations:
            tokens = Tokens.of(view.grants, heartbeat.tokens_signature)
            self.disk = replace(self.disk, of_halts=(*self._halts_beyond(tokens), tokens))
            await self.save()

    def note(self, heartbeat: Heartbeat, view: View, down: frozenset[str]) -> None:
        """Have the label remember what a restore will ask."""
        if view is not self._noted:
            holders = {m.id for m in view.members if m.state != "out" and not m.drained}
            in_service, self._noted = len(holders) if self._node in holders else 0, view
            tokens = Tokens.of(view.grants, heartbeat.tokens_signature)
            of_halts = self._halts_beyond(tokens)
            self.disk = replace(self.disk, in_service=in_service, tokens=tokens, of_halts=of_halts)
        witness, seen = heartbeat.witness, self.disk.witness
        self.disk = replace(self.disk, down=down, word_s=self.tenure.since_s)
        if witness.term_id != seen.term_id or witness.commit > seen.commit:
            self.disk = replace(self.disk, witness=witness, proof=heartbeat.proof)
            # A new term may begin by writing the last batch again, which its predecessor had acknowledged.
            known, written = self.disk.written, heartbeat.journalled
            if written >= known.commit or not view.lineage.follows(known, witness.term_id):
                self._note_written(Witness(view.lineage.term_of(written, witness.term_id), written))
            self._save_now.set()  # Or after a crash, a restore would take this disk for an old one.

    async def remember(
        self, witness: Witness, proof: Proof | None = None, written: Witness = NO_COMMIT
    ) -> None:
        """Save a commit that is about to be acknowledged, and how far the journal reaches with it.

        A label that can't be written withholds the acknowledgement, or a restore might miss it unawares.
        """
        written, seen = proof.written if proof else written, self.disk.witness
        is_later, is_longer = witness.commit > seen.commit, written.commit > self.disk.journalled
        if (is_later or is_longer) and self._believes(witness, proof):
            if is_later or witness == seen:
                self.disk = replace(self.disk, witness=witness, proof=proof)
            if is_longer:
                self._note_written(written)
        try:
            await self._write()
        except OSError as error:
            raise Unavailable(f"node {self._node} can't write its disk's label: {error}") from error

    def _note_written(self, written: Witness) -> None:
        self.disk = replace(self.disk, journalled=written.commit, journalled_in=written.term_id)

    async def save(self) -> None:
        """Save what the label lacks, if the disk takes it. A full one costs one witness of many."""
        with suppress(OSError):
            await self._write()

    async def _write(self) -> None:
        """Those that wait for one write share the next."""
        wanted = self.disk
        async with self._saving:
            saved, disk = self._saved, self.disk
            if (
                not saved
                or _is_behind(saved, wanted)
                or saved.of_halts != disk.of_halts
                or self.has_dropped_an_admin
            ):
                await asyncio.to_thread(self._write_label, disk)
                self._saved = disk

    def _write_label(self, disk: Disk) -> None:
        write_label(self.folder, disk, self.require_disk)
        if disk.word_s >= self._word_s > 0:
            (self.folder / NEW_DISK_FILE).unlink(missing_ok=True)  # The word is used up.

    async def keep_saving(self) -> None:
        while True:
            self._save_now.clear()
            await self.save()
            await self._save_now.wait()

    async def stop_as_copy(self) -> None:
        """A copy of a disk stays stopped, or it would take over when its rival reboots."""
        async with self._saving:
            self.disk = replace(self.disk, copy_of=self._node)
            await asyncio.to_thread(self._write_label, self.disk)
        raise copy_refusal(self.folder, self._node)
