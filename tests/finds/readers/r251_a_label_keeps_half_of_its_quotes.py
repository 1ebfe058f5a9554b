"""R251: a label in a lined-up table keeps one quote of two. `--control` puts one space between the cells."""

import json
import sys

from lib import CONTROL, DAY, ask, built

START = "IP Name\n10.0.0.1 " if CONTROL else "IP          Name\n10.0.0.1    "

is_right = True
with built() as store:
    for name in 'Lab "A"', '"Zeus" file server':
        (path := store.with_name("labels.txt")).write_text(f"{START}{name}\n")
        [cell] = json.loads(ask(store, "query", DAY, "--src", "10.0.0.1", "--labels", path).stdout)
        print(f"{name} gives {cell['src_label']}")
        is_right &= cell["src_label"] in (name, name.replace('"', ""))
sys.exit(0 if is_right else 1)
