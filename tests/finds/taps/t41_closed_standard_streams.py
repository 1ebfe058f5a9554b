"""T41: `send` hangs or fails if it is started with a standard stream closed, as some daemons start programs.

The control has /dev/null in those places.
"""

import subprocess

from lib import CONTROL, HYPERSUM, main, packets, write


def case(bench):
    bench.cluster()
    write(bench.dir / "east/a.pcap", packets(1, 1000))
    wrong, target = [], "/dev/null" if CONTROL else "&-"
    for words in f"- --tap east <{target}", f"east >{target}":
        try:
            command = ["sh", "-c", f'exec "$0" send --timeout 3 {words}', HYPERSUM]
            done = subprocess.run(command, env=bench.env, cwd=bench.dir, capture_output=True, timeout=20)
        except subprocess.TimeoutExpired:
            wrong.append(f"`send {words}` hangs")
        else:
            wrong += [f"`send {words}` crashes"] * (b"Traceback" in done.stderr)
    return not wrong, "; ".join(wrong) or "both end in good order"


main(case)
