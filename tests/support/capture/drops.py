"""Captures that state drops, and what a reader is told of them."""

from hypersum.analysis.reader.store import open_source
from hypersum.analysis.reader.view import View
from hypersum.analysis.shared.selection import Selection
from tests.capture import forms

US = 10**6


class Writer(forms.Ng):
    """A pcapng file in the making."""

    def __init__(self, order="<", resolution=6):
        super().__init__(order)
        self.unit, self.data = 10**resolution, self.section() + self.interface(resolution=resolution) * 2

    def packets(self, first_s, count=200, *, step_s=1, dropped=0, size=0):
        for at in range(count):
            options = self.option(2, bytes(4)) + self.option(4, self.pack("Q", dropped)) if dropped else b""
            frame = forms.ethernet(forms.ip("10.0.0.1", f"10.0.1.{at % 200}", bytes([7]) * size))
            self.data += self.packet((first_s + at * step_s) * self.unit, frame, options=options)
        return self

    def stating(self, dropped, start_s, end_s, *, interface=0, unit=0, by_system=0):
        def stamp(second):
            return self.pack("II", *divmod(second * (unit or self.unit), 2**32))

        options = [(1, b"Counters"), (5, self.pack("Q", dropped)), (7, self.pack("Q", by_system)), (0, b"")]
        options = [(2, stamp(start_s)), *options] if start_s else options
        body = self.pack("I", interface) + stamp(end_s) + b"".join(self.option(*one) for one in options)
        self.data += self.block(5, body)
        return self


def caveat(store, day, kind="drops", **selection):
    notes = View.open(open_source(store), Selection((day,), **selection)).notes()
    return next((note for note in notes if note.kind == kind), None)


def dropped(store, day, **selection):
    """By tap, the packets that are said to be dropped, and the doubtful ones."""
    return found.dropped if (found := caveat(store, day, **selection)) else {}
