"""R403: `hypersum.read` counts a matrix once for each hard link in a folder, and for each link in a tar.

In the control, there are no links. It needs the `algebra` extra.
"""

import tarfile

from common import CONTROL, DAY, built, ok, run

import hypersum


def case(folder):
    store, found = built(folder, [(second, "10.0.0.1", "10.9.0.1") for second in range(100)]), {}
    for kind in "hardlink", "symlink":
        (own := folder / kind).mkdir()
        ok("export", DAY, "--out", own / f"{DAY}.grb", "--store", store)
        if not CONTROL:
            link = own / "latest.grb"
            link.symlink_to(f"{DAY}.grb") if kind == "symlink" else link.hardlink_to(own / f"{DAY}.grb")
        with tarfile.open(packed := folder / f"{kind}.tar", "w") as archive:
            archive.add(own, kind)
        found |= {path.name: hypersum.read(path).sum() for path in (own, packed)}
    return set(found.values()) != {100}, "100 packets from each folder and each tar", found


run(case)
