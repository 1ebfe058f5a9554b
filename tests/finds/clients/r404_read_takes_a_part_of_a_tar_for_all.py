"""R404: `hypersum.read` silently gives a part of a tar that is cut, or damaged, at a member's header.

In the control, the tar is whole. It needs the `algebra` extra.
"""

import tarfile

from common import CONTROL, DAY, built, ok, run

import hypersum


def case(folder):
    store, found = built(folder, [(36 * at, "10.0.0.1", "10.9.0.1") for at in range(400)]), {}
    with tarfile.open(packed := folder / "day.tar", "w", format=tarfile.USTAR_FORMAT) as archive:
        for hour in range(4):
            ok("export", DAY, "--hour", hour, "--out", folder / f"{hour}.grb", "--store", store)
            archive.add(folder / f"{hour}.grb", f"{hour}.grb")
    with tarfile.open(packed) as archive:
        at, whole = archive.getmember("1.grb").offset, packed.read_bytes()
    for name, data in {"cut": whole[:at], "one wrong byte": whole[:at] + b"9" + whole[at + 1 :]}.items():
        packed.write_bytes(whole if CONTROL else data)
        try:
            found[name] = hypersum.read(packed).sum()
        except hypersum.HypersumError:
            found[name] = "refused"
    return not set(found.values()) <= {400, "refused"}, "400 packets, or a refusal", found


run(case)
