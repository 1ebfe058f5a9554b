"""R193: a Sunday of 20 packets an hour hides Monday's outage, and makes the week's nights quiet."""

from lib import CONTROL, try_taps


def office(work):
    return [work if 8 <= hour < 18 else 20 for hour in range(24)]


def beside_a_busy_tap(*days):
    return [{"east": east, "west": [2000] * 24} for east in days]


sound, sunday = office(2000), [2 if CONTROL else 20] * 24
try_taps(
    [
        (beside_a_busy_tap(sound, sound, sunday, office(0)), ["east"]),
        (beside_a_busy_tap(sound, sunday, sound, sound), []),
    ]
)
