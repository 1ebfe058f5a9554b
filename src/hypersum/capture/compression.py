"""Turn a stream, compressed or not, into chunks of its content, in bounded memory.

A compressed file is a series of members (frames, streams), each of which can be decoded alone.
If it ends inside a member, and what is left over shows no damage, all that can be decoded is yielded and
`cut_short` is set. Any other fault is refused. The content depends only on the file's bytes, never on how
they were read.
"""

import io
import re
from collections.abc import Callable, Iterator
from contextlib import suppress
from dataclasses import dataclass
from functools import partial
from typing import BinaryIO, cast

from hypersum.capture.census import COUNTING_RULE, TRUSTING_RULE
from hypersum.capture.formats import MAX_SNIFF_BYTES, Format, format_of, record_size
from hypersum.capture.handover import DecoderCarry, NoHandOver, PieceEnd
from hypersum.capture.handover_gzip import gzip_member
from hypersum.capture.handover_zstd import zstd_frame
from hypersum.capture.loaded import LoadedPiece
from hypersum.capture.members import bzip2_stream, lz4_frame, xz_stream
from hypersum.capture.recipes import Declined
from hypersum.capture.streams import Buffers, Chunk, CutShort, Input, Reader, StoredPiece, Stream
from hypersum.errors import InvariantError, Refused

__all__ = ["Buffers", "Chunk", "Content", "NoHandOver", "Reader", "Stream", "codec_of"]

MAX_RATIO = 500  # Header captures compress about 2 to 10 times.
FREE_BYTES = 1 << 30  # Content that doesn't count against the ratio.

MAGIC_BYTES = 6
_LEGACY_LZ4 = b"\x02\x21\x4c\x18"
_MOST_TRIES = 64  # Of what could be members in the bytes that are left over.
_MOST_TRIED_BYTES = 64 << 20
_MOST_AHEAD_BYTES = 256 << 20
_UNJUDGED = "a zstd frame is damaged or unusual, so the file must be read from its start"
_RESUMERS = {"zstd": zstd_frame, "gzip": gzip_member}


def _legacy_lz4(source: Input, _: Buffers) -> Iterator[Chunk]:
    if len(source.peek(len(_LEGACY_LZ4))) < len(_LEGACY_LZ4):
        raise CutShort
    raise Refused(
        f"offset {source.offset}: it is in the legacy lz4 format of `lz4 -l`: "
        "decompress it, or compress it again without -l"
    )


@dataclass(frozen=True)
class Codec:
    name: str
    magics: tuple[bytes, ...]
    member_start: re.Pattern[bytes]  # Strict enough to be rare inside a member.
    member: Callable[[Input, Buffers], Iterator[Chunk]]


_SKIPPABLE = tuple(bytes([first]) + b"\x2a\x4d\x18" for first in range(0x50, 0x60))
CODECS = (
    Codec("zstd", (b"\x28\xb5\x2f\xfd", *_SKIPPABLE), re.compile(b"\\\x28\xb5\x2f\xfd"), zstd_frame),
    Codec(
        "gzip",
        (b"\x1f\x8b\x08",),
        re.compile(b"\x1f\x8b\x08[\0-\x1f]....[\0\2\4][\0-\x13\xff]", re.DOTALL),
        gzip_member,
    ),
    Codec(
        "lz4",
        (b"\x04\x22\x4d\x18",),
        re.compile(b"\x04\x22\x4d\x18[\x40-\x7f]"),
        lz4_frame,
    ),
    Codec("legacy lz4", (_LEGACY_LZ4,), re.compile(re.escape(_LEGACY_LZ4)), _legacy_lz4),
    Codec(
        "bzip2",
        tuple(b"BZh%d" % level for level in range(1, 10)),
        re.compile(b"BZh[1-9]1AY&SY"),
        bzip2_stream,
    ),
    Codec(
        "xz",
        (b"\xfd7zXZ\0",),
        re.compile(b"\xfd7zXZ\0"),
        xz_stream,
    ),
)


def codec_of(head: Chunk) -> Codec | None:
    """The codec whose magic starts `head`, which is shorter than MAGIC_BYTES only if the file is."""
    for codec in CODECS:
        if head and any(head[: len(magic)] == magic[: len(head)] for magic in codec.magics):
            return codec
    return None


def is_compressed(source: Input) -> bool:
    """Whether the file that `source` begins is. ERF has no magic, and its first time may spell a codec's."""
    if source.ends_before(MAGIC_BYTES):
        raise PieceEnd
    if not (codec := codec_of(source.peek(MAGIC_BYTES))):
        return False
    if codec.name == "gzip" and source.ends_before(MAX_SNIFF_BYTES):
        raise PieceEnd  # Its decoder would wait as long. Other codecs' magics are far rarer.
    head = bytes(source.peek(MAX_SNIFF_BYTES)[:MAX_SNIFF_BYTES])
    second = head[record_size(Format.ERF, "<", head) :]
    if any(format_of(part) != Format.ERF for part in (head, second) if part):
        return True
    has_content = False
    try:
        for chunk in codec.member(Input(io.BytesIO(head)), Buffers()):
            has_content |= bool(chunk)
    except Refused:
        return False
    except CutShort:
        pass
    return has_content or codec.name in ("zstd", "lz4")  # Their first block may be longer than `head`.


def appended_member(data: bytes, own: Codec | None = None) -> int | None:
    """Where a member starts in bytes that should be part of a record, or of a member of the codec `own`.

    Packets carry compressed data too. So it must begin a capture, or be whole and followed only by its like.
    """
    found = [(match.start(), codec) for codec in CODECS for match in codec.member_start.finditer(data)]
    for at, codec in sorted(found, key=lambda start: -start[0])[:_MOST_TRIES]:
        source, head, size = Input(io.BytesIO(data[at:] + bytes(16))), b"", 0
        with suppress(Refused, CutShort):
            for chunk in codec.member(source, Buffers()):
                head += chunk[: MAX_SNIFF_BYTES - len(head)]
                if len(head) >= 16 and format_of(head) is not None:
                    return at
                if codec != own or (size := size + len(chunk)) > _MOST_TRIED_BYTES:
                    break
            else:
                after = data[at + source.offset :]
                if size and (not any(after) or codec_of(after[:MAGIC_BYTES])):
                    return at
    return None


class Content:
    """The content of a file, or of one piece of it, to be iterated once. Its chunks may lie in `buffers`.

    A file may be cut at any bytes. Each piece but the first needs the `carry` that the one before it
    handed over. Content near a cut may come with a later piece, and joined it equals that of one pass.
    Any step may raise `NoHandOver`.
    """

    def __init__(
        self,
        stream: Stream,
        buffers: Buffers | None = None,
        *,
        carry: bytes | None = None,
        last: bool = True,
        rule: int = COUNTING_RULE,
    ) -> None:
        self._state = DecoderCarry() if carry is None else DecoderCarry.decode(carry)
        self.source = Input(stream, held=self._state.held, offset=self._state.offset, last=last)
        self.buffers = buffers or Buffers()
        self.cut_short = False
        self.left_over = 0  # The compressed bytes at a cut that gave no content.
        self._rule, self._trusting = rule, rule <= TRUSTING_RULE
        self._stream, self._given_carry = stream, carry
        self._rewind: Callable[[], object] | None = None
        if hasattr(stream, "seekable") and (file := cast(BinaryIO, stream)).seekable():
            self._rewind = partial(file.seek, file.tell())
        is_piece, is_stored = bool(carry or not last), isinstance(stream, StoredPiece)
        self._is_stored_piece = is_piece and is_stored
        self.source.may_decline = is_piece or is_stored or bool(self._rewind)
        if isinstance(stream, LoadedPiece):
            # A first piece of gzip has never used recipes, and stored carries show that.
            own = stream.next_recipe
            self.source.next_recipe = lambda codec, at: own(codec, at) if carry or codec == "zstd" else None
            self.source.piece_start = self._state.offset + len(self._state.held) + self._state.zeros
        self._codec: Codec | None = None  # Of the latest member.
        self._known_bytes = 0  # The file has at least so many.
        self._carry: bytes | None = None

    def __iter__(self) -> Iterator[Chunk]:
        source, state = self.source, self._state
        try:
            if state.compressed is None:
                state.compressed = is_compressed(source)
            yield from self._compressed() if state.compressed else self._plain()
        except PieceEnd as end:
            state.member = end.member
        except Declined as declined:
            yield from self._by_library()
            if declined.is_content_wrong:
                raise InvariantError(
                    "a zstd frame's checksum fails in one decoder, and not in the other"
                ) from None
            return
        if not source.last:
            state.offset, state.held, state.zeros = source.offset, bytes(source.peek(0)), source.zeros
            self._carry = state.encode()

    def _by_library(self) -> Iterator[Chunk]:
        """The rest of the content, as the library finds it. It must read the frame from its start."""
        stream, carry, last = self._stream, None, self.source.last
        if isinstance(stream, StoredPiece):
            stream = stream.from_start()
        elif last and self._rewind and not self._state.member:
            self._rewind()
            carry = self._given_carry
        else:
            raise NoHandOver(_UNJUDGED)
        judge = Content(stream, self.buffers, carry=carry, last=last, rule=self._rule)
        judge.source.may_decline, judge.source.was_in_pieces = False, self._is_stored_piece
        given = self._state.size - judge._state.size
        # How much damage the library lets pass depends on the buffer that earlier frames have left it.
        # So it starts afresh, and a refusal holds only if it has seen all of them.
        vars(self.buffers).pop("zstd", None)
        try:
            for chunk in judge:
                if len(chunk) > given:
                    yield chunk[given:]
                given = max(given - len(chunk), 0)
        except Refused:
            if carry:
                raise NoHandOver(_UNJUDGED) from None
            raise
        self.cut_short, self.left_over, self._carry = judge.cut_short, judge.left_over, judge._carry

    def hand_over(self) -> bytes:
        """The next piece's carry. It depends only on this piece's bytes and carry."""
        if self._carry is None:
            raise InvariantError("only a piece that was read to its end, and isn't the last, has a carry")
        return self._carry

    def _plain(self) -> Iterator[Chunk]:
        if self.source.peek(1):
            yield from self.source.take_read()
            for chunk in self.buffers.fill(self.source.stream.readinto):
                self.source.offset += len(chunk)
                yield chunk

    def _compressed(self) -> Iterator[Chunk]:
        source, state = self.source, self._state
        if not self._trusting:
            source.be_wary(state.zeros)
        if state.zeros_from is None:
            yield from self.decoded()
            state.zeros_from = source.offset
        source.skip_zeros()  # Tapes pad a file with zeros. Zeros before more data are a lost member.
        if source.peek(1):
            end = state.zeros_from
            what = "zeros stand" if source.offset > end else "something else stands"
            raise Refused(f"offset {end}: {what} where compressed data should: the file is damaged")

    def _next_codec(self) -> Codec | None:
        if self.source.ends_before(MAGIC_BYTES):
            raise PieceEnd
        return codec_of(self.source.peek(MAGIC_BYTES))

    def decoded(self) -> Iterator[Chunk]:
        """The content of as many members as come next."""
        state = self._state
        try:
            for member in self._members():
                for chunk in member:
                    state.size += len(chunk)
                    if state.size > FREE_BYTES + MAX_RATIO * self._known_bytes and not self._trusting:
                        self._check_ratio()
                    yield chunk
        except CutShort as cut:
            source = self.source
            source.take()
            if source.wary and (at := appended_member(recent := bytes(cut.recent), self._codec)) is not None:
                raise Refused(
                    f"offset {source.offset - len(recent) + at}: more compressed data begins inside "
                    "a member that never ends: the file is damaged, or was appended to after a cut. "
                    "Split it at this offset, and give both parts"
                ) from None
            self.cut_short, self.left_over = True, cut.undecoded + source.zeros

    def _check_ratio(self) -> None:
        """The limit goes by the whole file's size, since how much has been read depends on the reader."""
        source = self.source
        least = -(-(self._state.size - FREE_BYTES) // MAX_RATIO)
        ahead = min(2 * max(least - source.offset, 0), _MOST_AHEAD_BYTES)
        self._known_bytes = source.offset + len(source.peek(ahead))
        if self._known_bytes < least and not source.last:
            raise NoHandOver("only the whole file's size can tell whether it expands too much")
        if self._known_bytes < least:
            raise Refused(
                f"offset {self._known_bytes}: it expands more than {MAX_RATIO} times, "
                "which no real capture does"
            )

    def _members(self) -> Iterator[Iterator[Chunk]]:
        if member := self._state.member:
            self._codec = next(codec for codec in CODECS if codec.name == member.codec)
            yield _RESUMERS[member.codec](self.source, self.buffers, member.state)
            self._state.member = None
        while codec := self._next_codec():
            self._codec = codec
            yield self.members(codec)
            if codec.name == "xz":
                self.source.skip_zeros()  # The format's own padding between streams.

    def members(self, codec: Codec) -> Iterator[Chunk]:
        """The content of the member that comes next."""
        return codec.member(self.source, self.buffers)
