"""P128: a file that a watcher sent as appends is sent again whole, after a longer version has expired.

In the control, the watcher first meets the file when it is closed.
"""

from subprocess import CalledProcessError

from lib import CONTROL, DAYS, cluster, pcapng, run, wait_for, write


def main(folder):
    start, early = pcapng(120), pcapng(150)
    with cluster(folder) as hypersum:
        path = write(folder / "east/a.pcapng", early if CONTROL else start)
        with path.open("ab", buffering=0) as file, hypersum.watcher(path.parent) as said:
            if not CONTROL:
                wait_for(lambda: hypersum.taken(DAYS[0]))
                file.write(early[len(start) :])
            file.close()
            wait_for(lambda: "a.pcapng: 150 packets" in said())
        hypersum("send", write(folder / "longer.pcapng", pcapng(190)), "--tap", "east")
        hypersum("publish", DAYS[0])
        hypersum("delete", DAYS[0], "--captures")
        try:
            return False, hypersum("send", path, "--tap", "east", "--done", DAYS[0])
        except CalledProcessError as error:
            if "no longer kept" not in error.stderr:
                raise
            return True, error.stderr


run(main)
