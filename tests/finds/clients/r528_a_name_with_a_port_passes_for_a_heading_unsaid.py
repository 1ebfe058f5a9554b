"""R528: a list begins with a name and its port, a URL with no scheme, and a wildcard name.

With --control, the first has no port.
"""

from common import CONTROL, last_line, need, run, selected


def case(folder):
    first = "evil.example" if CONTROL else "evil.example:443"
    done = selected(folder, f"{first}\nbad.example/x.exe\n*.worse.example\n10.1.0.1\n")
    need(done.returncode in (0, 1), last_line(done))
    return "evil.example" not in done.stderr, "a note on the first line", repr(done.stderr)


run(case)
