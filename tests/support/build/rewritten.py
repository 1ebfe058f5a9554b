"""Captures in the forms that `editcap` rewrites them to."""

import struct

from tests.capture import forms

NG = forms.Ng()


def pflog(packet):
    return (
        forms.pflog(packet, 100, 24)[:44] + struct.pack(">4I", 1, 2, 3, 4) + forms.pflog(packet, 100, 24)[60:]
    )
