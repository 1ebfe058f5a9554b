"""R28: `--exclude @FILE:COLUMN` excludes nothing if that column doesn't exist, and some JSON loses its
addresses.

The JSON is an array of arrays, and an object whose keys are the addresses. The control names the right
column, and has the addresses in a flat array.
"""

import json

from lib import CONTROL, DAY, at, build, is_refusal, main, run, selected_sources

DOCUMENTS = {
    "an array of arrays": [["10.0.0.1", "10.0.0.2"]],
    "addresses as keys": {"10.0.0.1": {"seen": 3}, "10.0.0.2": {"seen": 1, "via": "10.0.0.2"}},
}


def case(folder):
    sources = {"10.0.0.1", "10.0.0.2"}
    store, wrong = build(folder, [(at(DAY, 9), src, "10.9.9.9") for src in sorted(sources)]), []
    (path := folder / "list").write_text("name,ip\nweb,10.0.0.1\ndb,10.0.0.2\n")
    column = 2 if CONTROL else 3
    done = run("query", DAY, "--store", store, "--exclude", f"@{path}:{column}", "--json", check=False)
    if not is_refusal(done) and json.loads(done.stdout):
        wrong.append("column 3 of 2 excludes nothing")
    for name, document in DOCUMENTS.items():
        path.write_text(json.dumps(sorted(sources) if CONTROL else document))
        if (got := selected_sources(store, path)) not in (None, sources):
            wrong.append(f"{name} selects {len(got)} of 2")
    return not wrong, "; ".join(wrong) or "every list is read whole, or refused"


main(case)
