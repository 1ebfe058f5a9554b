# R35: `hunt` reports only some of many carpets as floods, with no note

Status: open. Rank 3, promise.

- Found by: an independent tester of the clients and connectors.
- Promise: READ-13: up to 200 are listed, and a note says when there were more.
- How it shows: Of 140 like carpets, each a /24 in a /16 of its own, 128 are floods. In a run with 199, the other 71 were each a `change`.
- Cause: `find_carpets` in `analysis/hunt/carpets.py` tries only the `MAX_TRIED` largest prefixes of each length, and has no way to give a note.
- Suggested fix: Try as many as may be listed, and note the excess.
- Script: `tests/finds/readers/r35_hunt_cuts_carpets_silently.py`.
