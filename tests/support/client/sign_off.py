"""Whether a watcher signs a day off."""

from hypersum.protocol import api
from hypersum.tap.disk import facts


def signs_off(tap):
    tap.wait(facts.IDLE_S + 200, steps=16)
    return "east" in tap.link.call(api.GetDay(tap.day)).signed_off
