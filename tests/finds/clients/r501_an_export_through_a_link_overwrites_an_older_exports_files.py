"""R501: `latest.mtx` is led to a new file each day, and the last day's matrix has been compressed.

The next export then overwrites the last one's IPv6 cells and caveats. With --control, nothing is compressed.
"""

import subprocess

from common import CONTROL, built, ok, run


def case(folder):
    link = folder / "latest.mtx"

    def export(day, count):
        store = built(
            folder, [(5, "10.0.0.1", "10.0.0.2"), *[(9, "2001:db8::1", "2001:db8::2")] * count], day
        )
        link.unlink(missing_ok=True)
        link.symlink_to(f"{day}.mtx")
        ok("--store", store, "export", f"2d..{day}", "--skip-missing", "--out", link)

    def first_files():
        return {path.name: path.read_text() for path in sorted(folder.glob("2027-01-03.mtx.*.*"))}

    export("2027-01-03", 3)
    before = first_files()
    if not CONTROL:
        subprocess.run(["gzip", folder / "2027-01-03.mtx"], check=True)
    export("2027-01-05", 50)
    return first_files() != before, before, first_files()


run(case)
