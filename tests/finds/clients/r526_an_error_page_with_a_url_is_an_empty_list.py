"""R526: a feed's download has left an error message and a URL, and the feed is read with `:1=skip`.

With --control, the message has no URL.
"""

from common import CONTROL, last_line, need, run, selected


def case(folder):
    text = "Rate limit exceeded\n" + ("" if CONTROL else "https://feeds.example/help\n")
    done = selected(folder, text, ":1=skip")
    need(done.returncode in (0, 1), last_line(done))
    return done.returncode == 0, "a refusal", f"status {done.returncode} and {done.stderr!r}"


run(case)
