"""R405: an export's caveats are lost if it is written through a link, read through one, or read from a tar.

In the control, each is written and read by its own name. It needs the `algebra` extra.
"""

import tarfile

from common import CONTROL, DAY, built, ok, run

import hypersum


def case(folder):
    store = built(folder, [(1, "10.0.0.1", "10.9.0.1")])
    real, link, packed = folder / "week.grb", folder / "latest.grb", folder / "week.tar"
    export = "export", f"7d..{DAY}", "--skip-missing", "--store", store, "--out"
    link.symlink_to(real.name)
    ok(*export, real)
    with tarfile.open(packed, "w") as archive:
        for path in folder.glob("week.grb*"):
            archive.add(path, path.name)
    ways = {"read through a link": link, "read from a tar": packed}
    found = {way: len(hypersum.read(real if CONTROL else path).caveats) for way, path in ways.items()}
    ok("export", DAY, "--store", store, "--out", real)  # A whole day, which has no caveats.
    ok(*export, real if CONTROL else link)
    found["written through a link"] = len(hypersum.read(real).caveats)
    return set(found.values()) != {6}, "a caveat for each of the six missing days", found


run(case)
