"""R162: an office's tap hears two packets an hour at night, and so is never quiet. The control hears none."""

from lib import CONTROL, try_taps


def office(down=()):
    return [(0 if hour in down else 2000) if 8 <= hour < 18 else 0 if CONTROL else 2 for hour in range(24)]


BEFORE = {"east": office(), "west": office()}
try_taps(
    [
        ([BEFORE, BEFORE, BEFORE | {"west": office(range(11, 16))}], ["west"]),
        ([BEFORE, BEFORE, BEFORE | {"west": office(range(24))}], ["west"]),
    ]
)
