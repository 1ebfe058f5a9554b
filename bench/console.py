"""Time the console's hunt page for 30 readers at once, and check that its panels agree.

    python -m bench.console STORE DAY [--readers 30]

A page is loaded when all four panels are. First everyone opens the whole day, which no one has
before. Then each reader opens the row of a different busy source, and then all go back to the day.
"""

import argparse
import statistics
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import hypersum
from tests.console.browsing import console


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("store")
    parser.add_argument("day")
    parser.add_argument("--readers", type=int, default=30)
    options = parser.parse_args()
    day = hypersum.open(options.store).day(options.day)
    sources = [entry.address for entry in day.top("src-packets", 100) if "." in entry.address]
    rows = [{"src": source} for source in sources[-options.readers :]]

    with console(options.store) as running, ThreadPoolExecutor(4 * options.readers) as fetches:

        def panel(name, query):
            query = {} if name == "findings" else query
            status, body = running.get(name, day=options.day, version=day.version, **query)
            if status != 200:
                sys.exit(f"{name}: {body}")
            return body

        def page(query):
            start = time.perf_counter()
            names = ["overview", "hourly", "heat", "findings"]
            overview, hours, heat, _ = fetches.map(panel, names, [query] * len(names))
            totals = overview["totals"]["packets"], sum(hour["packets"] for hour in hours)
            return time.perf_counter() - start, (*totals, sum(cell[2] for cell in heat["cells"]))

        whole = [{}] * options.readers
        for name, queries in ("The day, first", whole), ("A row each", rows), ("The day, again", whole):
            with ThreadPoolExecutor(options.readers) as readers:
                seconds, sums = zip(*readers.map(page, queries), strict=True)
            expected = {}
            for query, found in zip(queries, sums, strict=True):
                if (source := query.get("src")) not in expected:
                    cells = day[source, :] if source else day
                    expected[source] = (cells.sum(), cells.sum(), cells["0.0.0.0/0", :].sum())
                if found != expected[source]:
                    sys.exit(f"{query}: the panels sum to {found}, not {expected[source]}")
            print(f"{name}: median {statistics.median(seconds):.2f} s, worst {max(seconds):.2f} s")


if __name__ == "__main__":
    main()
