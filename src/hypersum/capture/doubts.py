"""Judge a record that the walk has doubts about, and what is left over at a file's end.

A record's length says where it ends, but not that its writer got that far. Zeros, text or another capture
may have taken the place of its rest, and a damaged length may have swallowed other records. So a record is
doubted if no usual header follows it, or if it could hold others. Its own lengths and checksums then decide.
"""

import struct
from collections.abc import Iterator, Sequence
from enum import Enum, auto

from hypersum.capture import tails
from hypersum.capture.compression import appended_member
from hypersum.capture.formats import TEXT_BYTES, Format, is_text
from hypersum.capture.framing import EARLIER_S, USUAL_SNAP_LENGTH, Framing, Packet
from hypersum.capture.proofs import Proof, is_familiar, is_real, is_recognised, proof_of
from hypersum.capture.window import UNTIMED, Position

RESTART_S = 0.01  # No writer dies and starts again any faster.
SOON_S = 16  # The first bytes of a record's time suggest a record if they fit a second this near.
_SAME_TIME_S = 3600
_INVERTED = bytes(range(255, -1, -1))
_ASCII = bytes(range(32, 127)) + b"\n\r"
_LEAST_RUN_BYTES = 8  # Of text or 0xff, where only the run itself suggests that it isn't the packet's.
_LEAST_TEXT_BYTES = 64  # If it isn't ASCII.
_LEAST_WIPED_BYTES = 16  # Of a packet with no IP header.
_CARRIED = (
    "a packet ends with whole records, and no checksum shows that it merely carries them. If a capture was "
    "appended to one that was cut short, split the file at this offset. If the file is sound, convert it "
    "with `editcap -F pcapng`"
)
_APPENDED = (
    "another capture's header stands inside a record, so it was appended to one that was cut short: "
    "split the file at this offset, and give both parts"
)
_HIDDEN = (
    "whole records begin here, inside another: the file is damaged, or another capture was appended to one "
    "that was cut short. Split it at this offset to count the part before"
)
_ADRIFT = "the record before this one runs into what follows it: the file is damaged"
NONSENSE = "a record's lengths make no sense: the file is damaged"
_FOLLOWED = NONSENSE + ", and not just cut, since whole records follow {:,} bytes further on"


class Damage(Exception):
    def __init__(self, at: int, cause: str) -> None:
        self.at, self.cause = at, cause


class Verdict(Enum):
    WHOLE = auto()
    UNSURE = auto()  # Its time and key are as they were written, but its payload may not be.
    SPOILED = auto()


class Doubt:
    """One record, whose bytes are all there. Offsets are from its start. Its methods raise `Damage`."""

    def __init__(self, framing: Framing, record: bytes, before: Position) -> None:
        self._framing, self._record, self._before = framing, record, before
        self._packet = framing.packet(record)
        self._proof = proof_of(self._packet)
        self._is_block = framing.format == Format.PCAPNG
        self._time_s = 0 if self._is_block else framing.time_s(record)
        self._times_s = [self._time_s, *_known(before)]

    def check_before(self, following: bytes) -> None:
        """`following` is the whole next record, or a header that no writer would give."""
        framing, record = self._framing, self._record
        if self._is_block:
            is_whole = framing.size(following) == len(following) and following[4:8] == following[-4:]
            if not is_whole:
                self._check_headers(following, inside=True)
            return
        next_s = framing.time_s(following)
        if not framing.is_header(following):  # The walk refuses it, unless it is an empty record.
            self._check_headers(following, inside=True)
            if framing.size(following) == framing.header_bytes and abs(next_s - self._time_s) >= EARLIER_S:
                self._check_records(following, at_end=False)
            return
        self._check_end(next_s)
        if abs(next_s - self._time_s) < EARLIER_S and self._packet:
            self._check_headers(following[: framing.header_bytes + 8], inside=False)
            return
        # A clock has stepped, or the reader is out of step.
        after = framing.packet(following)
        in_step = is_real(after) or _has_time_footer(framing, after) or (not after and not int(next_s))
        self._check_headers(following[: framing.header_bytes + 8], inside=not in_step)
        # Four bytes out of step, each wire length is read as a captured one, and a record ends with a time.
        is_shifted = (
            self._time_s > EARLIER_S and abs(framing.time_s(following[-4:]) - self._time_s) < _SAME_TIME_S
        )
        if not in_step and (is_shifted or _has_time_footer(framing, self._packet)):
            raise Damage(len(record), _ADRIFT)
        if not in_step or (self._packet and not is_real(self._packet)):
            self._check_records(b"" if in_step else following, at_end=False)

    def judge_last(self, rest: bytes) -> Verdict:
        """`rest` is all that follows it in the file, and is no whole record."""
        framing, record = self._framing, self._record
        # Fewer bytes than a time could be a record's first, whatever they are, and zeros may follow those.
        written = rest.rstrip(b"\0")
        evident = len(written or rest) >= framing.time_bytes
        if self._is_block:  # Its second length shows that it is whole, unless that is another block's.
            if rest:
                self._check_headers(rest, inside=True)
            return Verdict.WHOLE
        if evident and self._begins_record(rest):
            self._check_end(framing.time_s(rest) if len(rest) >= 8 else None)
            return Verdict.WHOLE
        self._check_end(None)
        if rest:
            self._check_headers(rest, inside=True)
            self._check_records(rest, at_end=True)
        start = _start_of_fill(record, rest, evident=evident)
        if not (packet := self._packet):  # Filler has no wire length, and zeros may have taken a packet's.
            wiped = framing.format != Format.ERF and self._time_s and start <= framing.header_bytes
            return Verdict.SPOILED if wiped else Verdict.WHOLE
        is_fill = evident and _is_fill(rest)
        if rest and not self._begins_soon(written) and self._is_unlike_the_last(packet):
            return Verdict.SPOILED
        if evident and not is_fill:  # A clock has stepped, or other bytes began nobody knows where.
            has_stepped = framing.format != Format.ERF and framing.is_header(rest)
            proof = self._proof
            is_summed = proof.payload if proof.payload is not None else proof.header
            if not (is_summed or is_recognised(packet) or (has_stepped and proof.fits)):
                return Verdict.SPOILED
        return self._judge_from(packet, start, is_fill=is_fill)

    def _judge_from(self, packet: Packet, start: int, *, is_fill: bool) -> Verdict:
        """From `start` on its bytes could be fill. With `is_fill` such fill goes on beyond the record."""
        proof = self._proof
        if start >= packet.end:
            return Verdict.WHOLE
        if not self._has_key_before(packet, start):
            if is_fill and not (proof.header or proof.payload):
                return Verdict.SPOILED
            if _contradicts(proof, packet, start, summed=self._before.summed):
                return Verdict.SPOILED
        if (proof.payload and proof.end >= packet.end) or not (is_fill or proof.payload is False):
            return Verdict.WHOLE
        # Copies of a capture find each other by its first packet, so that one's bytes must be known.
        proved = proof.payload or (proof.fits and start >= proof.end)
        return Verdict.SPOILED if is_fill and not (self._before.packets or proved) else Verdict.UNSURE

    def _has_key_before(self, packet: Packet, start: int) -> bool:
        if packet.ip is not None:
            return start >= self._proof.addresses.stop
        if start < packet.frame:
            return False
        other = self._framing.packet(packet.record[:start] + packet.record[start:].translate(_INVERTED))
        return other is not None and (other.ip, other.reason) == (None, packet.reason)

    def _begins_record(self, rest: bytes) -> bool:
        """Whether it begins with a likely time. Text spells one now and then, but hardly within a day."""
        next_s = self._framing.time_s(rest)
        # Noise does so once in 25,000 times, so after a packet that looks spoiled it must be nearer.
        packet, is_cut = self._packet, len(rest) < self._framing.header_bytes
        # What no writer begins a record with shows noise even after a packet that has no checksum.
        is_odd = is_cut and self._framing.is_no_start(rest.rstrip(b"\0"))
        is_suspect = (
            is_cut and packet and (is_odd or packet.ip is not None) and self._is_unlike_the_last(packet)
        )
        return bool(int(next_s)) and abs(next_s - self._time_s) < (_SAME_TIME_S if is_suspect else EARLIER_S)

    def _begins_soon(self, rest: bytes) -> bool:
        """Whether a few bytes could begin the time of a pcap record that comes soon after."""
        seconds = (int(self._time_s + step_s) % 2**32 for step_s in range(-1, SOON_S))
        starts = (struct.pack(self._framing.order + "I", second) for second in seconds)
        return self._framing.format != Format.ERF and any(rest and start.startswith(rest) for start in starts)

    def _is_unlike_the_last(self, packet: Packet) -> bool:
        """Whether its headers are wrong, in a capture whose latest IPv4 checksum was right."""
        if not self._before.summed:
            return False
        if packet.ip is None:
            return not is_familiar(packet)
        proof = self._proof
        is_wrong = proof.payload is False or proof.end > packet.frame + packet.wire
        return proof.header is False or (proof.header is None and is_wrong)

    def _check_headers(self, after: bytes, *, inside: bool) -> None:
        """Look for a file header that begins in the next record's header or runs into it, or is `inside`."""
        size = len(self._record)
        for match in tails.file_headers(self._record + after[: self._framing.header_bytes + 8]):
            at = match.start()
            if at != size and (match.end() > size or (inside and not self._proof.covers(at))):
                raise Damage(at, _APPENDED)

    def _check_records(self, after: bytes, *, at_end: bool) -> None:
        """Look for records that begin in it, or in what follows, and that it doesn't merely carry.

        A file that goes on may be sound, so there it takes a real packet to show one.
        """
        framing, data, size, proof = self._framing, self._record + after, len(self._record), self._proof
        for at in (tails.whole_records if at_end else tails.begun_records)(framing, data, self._times_s):
            if not at_end and min(at, (at - size) % len(data)) < tails.OWN_FIELDS_BYTES:
                continue
            head = data[at : at + 16]
            within = proof.addresses.stop <= at <= min(size, proof.end) - len(head)
            within &= at + framing.size(head) <= size or not at_end or _is_fill(after)
            # A restarted writer of ERF leaves no file header, and its clock may be behind.
            older = framing.time_s(head) < self._time_s and framing.format != Format.ERF
            carried = within and (proof.payload or (older and proof.fits and proof.payload is None))
            if at > size:
                raise Damage(size, _FOLLOWED.format(at - size))
            if at < size and not carried:
                raise Damage(at, _HIDDEN)

    def _check_end(self, next_s: float | None) -> None:
        """Look for whole records that end just where it does, and so leave the reader in step."""
        framing, record, proof = self._framing, self._record, self._proof
        inner = tails.last_records(framing, record, [self._time_s, next_s or self._time_s])
        if not (packet := self._packet):  # Filler may hold what its recorder's buffer did, which is older.
            if inner and self._time_s and framing.time_s(record[inner[0] :]) > self._time_s:
                raise Damage(inner[0], _HIDDEN)
            return
        header = tails.header_before(record, inner[0] if inner else len(record))
        if not (start := header or next(iter(inner), 0)) or proof.covers(start):
            return
        if start >= packet.frame + packet.wire or not self._has_key_before(packet, start):
            raise Damage(start, _APPENDED if header else _HIDDEN)
        if not inner:
            return
        first_s, last_s = (framing.time_s(record[at : at + 8]) for at in (inner[0], inner[-1]))
        sliced, in_order = packet.end - packet.frame < packet.wire, next_s is None or last_s <= next_s
        # A packet that carries records is later than they are. A restarted writer's are followed by its next.
        later = first_s >= self._time_s + RESTART_S if header else first_s > self._time_s
        later |= sliced and first_s == self._time_s
        went_back = next_s is not None and next_s <= self._time_s - RESTART_S and last_s > next_s - SOON_S
        is_start = header is not None or framing.format == Format.ERF
        if (in_order and (later or went_back)) or (is_start and (sliced or proof.payload is False)):
            raise Damage(start, _CARRIED)


def check_left_over(framing: Framing, rest: bytes, zeros: int, before: Position) -> None:
    """Raise `Damage` unless the bytes at a file's end, and so many zeros after them, can be a cut record."""
    data = rest + bytes(min(zeros, USUAL_SNAP_LENGTH))
    if len(rest) >= framing.header_bytes and not _can_be_cut(framing, rest, data):
        raise Damage(0, NONSENSE)
    for match in tails.file_headers(data):
        raise Damage(match.start(), _APPENDED)
    if (at := next(_hidden_records(framing, data, before), None)) is not None:
        raise Damage(0, _FOLLOWED.format(at))
    if (member := appended_member(data)) is not None:
        raise Damage(member, _APPENDED)


def _hidden_records(framing: Framing, cut: bytes, before: Position) -> Iterator[int]:
    """The offsets of whole records in a cut one, but for those that its packet merely carries."""
    packet = framing.completed(cut)
    if framing.format == Format.PCAPNG:
        return (at for at in tails.blocks(framing.order, cut) if not _carries_block(framing, packet, cut, at))
    times_s = [framing.time_s(cut), *_known(before)]
    # If this is no IP packet, the reader may have been out of step for some records, with false times.
    found = tails.whole_records(framing, cut, times_s, any_time=not proof_of(packet).addresses)
    return (at for at in found if not _carries(framing, cut, at, min(times_s)))


def _carries_block(framing: Framing, packet: Packet | None, cut: bytes, at: int) -> bool:
    """Whether what passes for a block lies in a cut packet's frame, and is no packet, or an older one.

    Programs are full of small numbers that repeat, so two equal lengths show nothing there.
    """
    if not packet or not packet.frame <= at < packet.end:
        return False
    if not (inner := framing.packet(cut[at : at + framing.size(cut[at : at + 8])])):
        return True
    if UNTIMED in (inner.second, packet.second):
        return not is_real(inner)
    if not is_real(inner) and abs(inner.second - packet.second) >= EARLIER_S:
        return True
    proof = proof_of(packet)
    return inner.second < packet.second - 1 and proof.fits and proof.addresses.stop <= at < proof.end


def _can_be_cut(framing: Framing, rest: bytes, data: bytes) -> bool:
    if not framing.is_header(rest):
        return False
    if framing.format == Format.PCAPNG:  # A whole block ends with its true length, after its packet.
        kind, *_, captured = struct.unpack(framing.order + "6I", data[:24].ljust(24, b"\0"))
        least = 32 + (captured if kind in (2, 6) else 0)
        return (
            len(data) % 4 > 0 or len(data) < least or data[-4:] != struct.pack(framing.order + "I", len(data))
        )
    if framing.format == Format.ERF:
        return True
    ticks, captured = struct.unpack_from(framing.order + "II", rest, 4)
    return bool(ticks <= tails.MOST_TICKS and captured <= max(framing.snap_length, USUAL_SNAP_LENGTH))


def _carries(framing: Framing, cut: bytes, at: int, time_s: float) -> bool:
    """Whether a cut pcap record is a sound packet, and the record at `at` a part of its payload.

    That one must be older, or be far off in time and hold no packet, as text beside small numbers is.
    """
    if framing.format == Format.ERF:
        return False
    inner_s, inner = framing.time_s(cut[at : at + 8]), cut[at : at + framing.size(cut[at : at + 16])]
    is_chance = inner_s >= max(time_s, framing.time_s(cut)) + EARLIER_S and not is_real(framing.packet(inner))
    if inner_s > time_s - 1 and not is_chance:
        return False
    proof = proof_of(packet := framing.completed(cut))
    if not packet or not proof.fits or not proof.addresses.stop <= at < proof.end:
        return False
    return packet.end - packet.frame in (packet.wire, min(packet.wire, framing.snap_length))


def _known(before: Position) -> Sequence[float]:
    return [] if before.latest_s == UNTIMED else [before.latest_s]


def _is_fill(rest: bytes) -> bool:
    """Whether it is zeros, erased flash or text. A short run of noise often passes for Latin-1."""
    body = rest.rstrip(b"\0")
    return not body.strip(b"\xff") or (is_text(body) and (body.isascii() or len(body) >= _LEAST_TEXT_BYTES))


def _start_of_fill(record: bytes, rest: bytes, *, evident: bool) -> int:
    """Where the run of zeros, 0xff or text begins with which a file ends, or the record's size if later."""
    body = (record + rest).rstrip(b"\0")
    if (after := body[len(record) :]) and evident:
        kinds = (kind for kind in (b"\xff", _ASCII, TEXT_BYTES) if not after.translate(None, kind))
        return min(len(body.rstrip(next(kinds, b""))), len(record))
    start = len(body.rstrip(_ASCII if body.endswith(b"\n") else b"\xff"))
    return min(start if len(body) - start >= _LEAST_RUN_BYTES else len(body), len(record))


def _contradicts(proof: Proof, packet: Packet, start: int, *, summed: bool) -> bool:
    """Whether a packet shows that a run from `start`, which reaches its key, isn't its own.

    In a capture that is `summed`, the latest IPv4 checksum was right.
    """
    if packet.ip is None:
        return len(packet.record) - start >= _LEAST_WIPED_BYTES
    if proof.header or proof.payload:
        return False
    first, end = proof.addresses.start, proof.addresses.stop
    is_ipv4 = end - first == 8
    if proof.has_transport or start <= first - (4 if is_ipv4 else 1):
        return True  # It has taken the ports, or the limit on hops.
    if start <= (
        first - 2 if is_ipv4 else first + 16
    ):  # It has taken IPv4's checksum, or IPv6's destination.
        return summed or packet.end - end >= _LEAST_RUN_BYTES
    # Some writers' checksums are never right, so the run must be able to explain a wrong one.
    explains = end - start > 1 or min(proof.sum_error, 0xFFFF - proof.sum_error) < 256
    return proof.header is False and explains


def _has_time_footer(framing: Framing, packet: Packet | None) -> bool:
    """Whether a pcap record's bytes beyond its wire length begin as the next record's header would."""
    if packet is None or framing.format == Format.ERF:
        return False
    footer = packet.record[packet.frame + packet.wire :][:4]
    return len(footer) == 4 and 0 <= framing.time_s(footer) - int(framing.time_s(packet.record)) < 2
