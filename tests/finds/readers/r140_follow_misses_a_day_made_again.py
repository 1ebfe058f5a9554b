"""R140: `hunt --follow` passes over a day whose folder was built anew. `--control` builds onto the folder."""

import shutil
import time

from lib import CONTROL, DAY, HYPERSUM, ask, at, background, main, run, wait_until, write


def case(folder):
    out, store = folder / "findings.jsonl", folder / "store"

    def build(day, scanner):
        packets = [(at(day, 3, n), scanner, f"10.1.{n // 250}.{n % 250 + 1}") for n in range(3000)]
        write(folder / "in" / "east" / f"{scanner}.pcap", packets)
        run("build", folder / "in", "--out", store, "--jobs", 1)

    build(time.strftime("%F", time.gmtime(time.time() - 86400 + 600)), "203.0.113.9")
    with out.open("a") as file, background(HYPERSUM, "hunt", "--follow", "--store", store, stdout=file):
        wait_until(lambda: "203.0.113.9" in out.read_text(), 60, "the follower didn't start")
        build(DAY, "203.0.113.1")
        wait_until(lambda: "203.0.113.1" in out.read_text(), 60, "the first scan was not reported")
        time.sleep(2)
        if not CONTROL:
            shutil.rmtree(store)
        build(DAY, "203.0.113.2")
        if "203.0.113.2" not in {found["address"] for found in ask("hunt", DAY, "--store", store)}:
            raise RuntimeError("hunt doesn't find the second scan")
        end = time.monotonic() + 25
        while not (is_told := "203.0.113.2" in out.read_text()) and time.monotonic() < end:
            time.sleep(0.2)
    return is_told, f"--follow reported the second scan: {is_told}"


main(case)
