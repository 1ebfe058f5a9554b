"""R427: `export --out FILE` leaves no `FILE.caveats.txt` if FILE is a link, even if that name is one too.

With --control, FILE is no link.
"""

from common import CONTROL, DAY, built, ok, run


def case(folder):
    store = built(folder, [(n, "10.0.0.1", "192.0.2.7") for n in range(100)])
    (disk := folder / "disk").mkdir()
    came = []
    for name, suffixes in ("one.csv", [""]), ("both.csv", ["", ".caveats.txt"]):
        words = "--store", store, "export", f"7d..{DAY}", "--skip-missing", "--out"
        ok(*words, disk / name)
        for suffix in [] if CONTROL else suffixes:
            (folder / f"{name}{suffix}").symlink_to(disk / f"{name}{suffix}")
        ok(*words, folder / name)
        came.append((folder / f"{name}.caveats.txt").is_file())
    return not all(came), "FILE.caveats.txt after each export of a week that lacks six days", came


run(case)
