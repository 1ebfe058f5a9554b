"""R90: plain lists under `ip,count`, `ip,ttl` or `ip,host` are refused for one row.

With --control that row has another number or name.
"""

from lib import CONTROL, DAY, at, build, main, selected_sources

SOURCES = ["10.0.0.5", "10.0.0.128", "10.0.0.129"]
WANTED = {"10.0.0.5", "10.0.0.128"}
NUMBER, NAME = (125, "web.example.com") if CONTROL else (128, "static.128.0.0.10.clients.example.com")
LISTS = [
    (f"address,count\n10.0.0.128,{NUMBER}\n10.0.0.5,7\n", ""),
    (f"ip,ttl\n10.0.0.128,{NUMBER}\n10.0.0.5,64\n", ":ip"),
    (f"ip,host\n10.0.0.128,{NAME}\n10.0.0.5,db.example.com\n", ""),
]  # Each with its column.


def case(folder):
    store = build(folder, [(at(DAY, 1, n), source, "192.0.2.1") for n, source in enumerate(SOURCES)])
    wrong = []
    for text, column in LISTS:
        (listed := folder / "list.txt").write_text(text)
        if (found := selected_sources(store, f"{listed}{column}")) != WANTED:
            wrong.append(f"{text.splitlines()[0]!r} {f'selects {sorted(found)}' if found else 'is refused'}")
    return not wrong, "; ".join(wrong) or "each list is read rightly"


main(case)
