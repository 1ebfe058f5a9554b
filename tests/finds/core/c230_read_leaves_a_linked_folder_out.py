"""C230: `hypersum.read` of a folder silently leaves out a folder that a link in it leads to.

A folder has a subfolder with a Graph Challenge file of 1 packet, and a link to another with one of 2 packets.
--control   the other folder is moved there instead.
"""

import io
import tarfile

import graphblas
from lib import CONTROL, run

import hypersum


def challenge_tar(path, packets):
    matrix = graphblas.Matrix.from_coo([1], [2], [packets], "UINT32", nrows=2**32, ncols=2**32)
    member, blob = tarfile.TarInfo("0.grb"), matrix.ss.serialize("zstd").tobytes()
    member.size = len(blob)
    path.parent.mkdir(parents=True)
    with tarfile.open(path, "w", format=tarfile.USTAR_FORMAT) as archive:
        archive.addfile(member, io.BytesIO(blob))


def case(folder):
    week, other = folder / "week", folder / "other-disk"
    challenge_tar(week / "monday" / "0.tar", 1)
    challenge_tar(other / "0.tar", 2)
    if CONTROL:
        other.rename(week / "tuesday")
    else:
        (week / "tuesday").symlink_to(other)
    try:
        total = hypersum.read(week, byte_order="numeric").sum()
    except hypersum.HypersumError as error:
        return "tuesday" not in str(error), "3 packets, or an error that names the link", error
    return total != 3, "3 packets, or an error that names the link", total


run(case)
