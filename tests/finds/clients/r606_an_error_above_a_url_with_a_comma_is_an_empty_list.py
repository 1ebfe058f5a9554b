"""R606: a feed's file has only an error message, above a URL with a comma in it.

With --control, the URL has no comma.
"""

from common import CONTROL, last_line, run, selected


def case(folder):
    url = "https://feeds.example/help?topics=limits" + ("" if CONTROL else ",keys")
    done = selected(folder, f"Rate limit exceeded\n{url}\n", ":1=skip")
    return not done.returncode, "a refusal", f"status {done.returncode}: {last_line(done)}"


run(case)
