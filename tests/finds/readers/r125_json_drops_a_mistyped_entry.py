"""R125: a JSON list drops an entry such as `10.0.1.x` without a word. `--control`: the same as lines."""

from lib import CONTROL, main, short_lists

LISTS = [
    '["10.0.0.1", "10.0.1.x"]',
    '[{"ip": "10.0.0.1"}, {"ip": "10.0.1.x"}]',
    '[{"ip": "10.0.0.1"}, {"ip": 167772421}]',
]
SOUND = ["10.0.0.1\n10.0.1.x\n", "ip\n10.0.0.1\n167772421\n"]

main(lambda folder: short_lists(folder, [(text, "", "10.0.1.5") for text in (SOUND if CONTROL else LISTS)]))
