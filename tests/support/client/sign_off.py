"""Whether a watcher signs a day off."""

from hypersum.client.spool import files
from hypersum.protocol import api


def signs_off(tap):
    tap.wait(files.IDLE_S + 200, steps=16)
    return "east" in tap.link.call(api.GetDay(tap.day)).signed_off
