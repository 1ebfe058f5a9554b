"""R144: JSON drops a mistyped entry whose key has no sound address. `--control`: all have one key."""

from lib import CONTROL, main, short_lists

LISTS = [
    '{"servers": [{"ip": "10.0.0.1"}], "printers": [{"address": "10.0.1.x"}]}',
    '[{"ip": "10.0.0.1"}, {"address": "10.0.1.x"}]',
]
TEXTS = [text.replace("address", "ip") if CONTROL else text for text in LISTS]

main(lambda folder: short_lists(folder, [(text, "", "10.0.1.5") for text in TEXTS]))
