"""R426: `:all` selects an address in a remark, if a name stands before the remark.

With --control, an address stands before it.
"""

import json

from common import CONTROL, DAY, built, ok, run


def case(folder):
    store = built(folder, [(n, host, "192.0.2.7") for n in range(100) for host in ("10.0.0.1", "10.0.0.9")])
    entry = "10.0.0.2" if CONTROL else "scanner.example"
    (allowed := folder / "allowed.txt").write_text(f"10.0.0.1\n{entry}  # was 10.0.0.9 until May\n")
    rows = json.loads(ok("--store", store, "query", DAY, "--exclude", f"@{allowed}:all", "--json"))
    sources = [row["src"] for row in rows]
    return sources != ["10.0.0.9"], ["10.0.0.9"], sources


run(case)
