"""R527: a cell names a pair of routers as `10.1.0.1/10.1.0.2`, in a table that needs `=host=inside`.

With --control, the slash has spaces around it.
"""

from common import CONTROL, last_line, need, run, selected


def case(folder):
    pair = "10.1.0.1 / 10.1.0.2" if CONTROL else "10.1.0.1/10.1.0.2"
    text = f"site,routers\nnorth,10.7.0.1\nsouth,10.8.0.1/24\neast,pair {pair}\n"
    done = selected(folder, text, ":routers=host=inside")
    need(done.returncode in (0, 1), last_line(done))
    is_short = done.returncode == 0 and "10.1.0.2" not in done.stdout + done.stderr
    return is_short, "both routers, or a refusal", repr(done.stdout + done.stderr)


run(case)
