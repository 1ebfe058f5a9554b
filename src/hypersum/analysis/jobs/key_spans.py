"""Arithmetic on spans of keys. A *span* has the keys from its first bound up to, and without, its second."""

from hypersum.matrix.keys import Section

Span = tuple[bytes, bytes]


def section_end(section: Section) -> bytes:
    return bytes([section + 1])


def moved_span(span: Span, old: Section, new: Section, *, is_widened: bool = False) -> Span:
    """Return the same rows and columns in another section. What lies outside the old one is cut off.

    A span that begins or ends among one link's rows grows to take in the whole link. Within one section
    it does so only if it `is_widened`.
    """
    if old is new and not is_widened:
        return span
    size = link_size(old)
    span = (
        after(span[0][:size]) if len(span[0]) > size and old.has_links else span[0][:size],
        after(span[1][:size]) if len(span[1]) > size else span[1],
    )
    lo, hi = (
        new.prefix + key[1:] * (key > old.prefix) if key < section_end(old) else section_end(new)
        for key in span
    )
    return lo, hi


def link_size(section: Section) -> int:
    """Return the bytes of a key without any last word."""
    return 1 + 8 * section.links.words


def after(prefix: bytes) -> bytes:
    """Return the least bound above every key that starts with `prefix`."""
    kept = prefix.rstrip(b"\xff")
    return kept[:-1] + bytes([kept[-1] + 1])
