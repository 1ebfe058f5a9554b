"""One form and length of a capture, as a watcher notes it."""

from msgspec import Struct


class Copy(Struct, frozen=True):
    codec: str
    size: int
    modified_ns: int
    length: int  # Of its content, or 0 if it is compressed and hasn't been measured.
    head: str = ""  # If known: see `FirstPackets`.
    has_room: bool = False  # It ends in reserved zeros, so it can gain packets without growing.

    def is_dated_as(self, other: "Copy") -> bool:
        """Compressors keep a file's time. A whole second may be a rounded one, and shows nothing."""
        is_telling = bool(self.modified_ns % 10**9) or self.size == other.size
        return self.modified_ns == other.modified_ns and is_telling

    def covers(self, other: "Copy") -> bool:
        if self.head and not self.head.startswith(other.head):
            return False
        if not other.size:  # Its size was taken just before its first packets came.
            return True
        if self.has_room and self.modified_ns < other.modified_ns:
            return False
        if self.length and other.length:
            return self.length >= other.length
        return self.size >= other.size if self.codec == other.codec else self.is_dated_as(other)
