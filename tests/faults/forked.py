"""`python forked.py STORE DAY TAP HOUR...`: children that share an opened day each print an hour of it."""

import json
import multiprocessing
import sys

import hypersum


def read(hour):
    return [{f"{src},{dst}": count for src, dst, count in each.hour(hour)} for each in (day, tap)]


if __name__ == "__main__":
    try:
        day = hypersum.open(sys.argv[1]).day(sys.argv[2])
        tap, hours = day.tap(sys.argv[3]), list(map(int, sys.argv[4:]))
        first = read(hours[0])  # So that there are connections and a tap's sum to inherit.
        with multiprocessing.get_context("fork").Pool(len(hours)) as pool:
            children = pool.map_async(read, hours)
            print(json.dumps([first, read(hours[-1]), *children.get()]))
    except hypersum.HypersumError as error:
        sys.exit(str(error))
