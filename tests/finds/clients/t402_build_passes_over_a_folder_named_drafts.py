"""T402: `build DIR --out DIR` leaves out the captures in DIR/drafts, says nothing, and exits 0.

In the control, that folder has another name.
"""

from common import CONTROL, command, pcap, run


def case(folder):
    name = "first" if CONTROL else "drafts"
    pcap(folder / "east" / "a.pcap", [(second, "10.0.0.1", "10.9.0.1") for second in range(300)])
    pcap(folder / name / "b.pcap", [(second, "10.0.0.2", "10.9.0.1") for second in range(400, 600)])
    done = command("build", folder, "--out", folder, "--json")
    is_right = done.returncode != 0 or '"packets":500' in done.stdout or name in done.stderr
    came = f"{done.stdout.strip()}, with the messages {done.stderr!r}"
    return not is_right, "500 packets, or a word about the file", came


run(case)
