"""A folder built from captures that it keeps."""

from hypersum.build import build
from tests.kept.traffic import pcap


def built(folder, files, **options):
    (folder / "east").mkdir(exist_ok=True)
    for name, own in files.items():
        (folder / "east" / name).write_bytes(pcap(own))
    build([folder / "east"], folder / "store", jobs=1, **options)
    return folder / "store"
