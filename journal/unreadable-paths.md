# Nothing unreadable passes for absent

**The problem.** From Python 3.14, `Path.exists()` is false for a path that can't be read, where 3.11 raises. A review
showed `send --done` signing off an unreadable folder, and an etcd folder at revision 1234 reading as new. `os.path` and
`glob` hide such errors on every Python. CI ran only the demo on 3.14, so it saw none of this.

| Option | Verdict |
| --- | --- |
| Mend the two calls | Over a hundred others ask the same way |
| Refuse Python 3.14 | It leaves `os.path` and `glob` |
| Ruff's banned names | They can't name a method, since ruff knows no types |
| Our own questions in `paths.py`, and a test that forbids the others by name | Chosen |

They say no for `ENOENT` and `ENOTDIR`, and for a name that no file can have, since a long export's name with
`.rest.csv` after it may be one. A whole path that is too long raises, since a file may lie there.

Reading the handlers of `OSError` found two more. A folder's migration from format 1 recorded an unreadable capture as
gone for good, and now refuses. An onlooker with an unreadable record reminded etcd's members of nothing, and now waits.
Where unreadable means "is no copy", as in audits and quarantine, that is the safe side, and it stays.
The tests drop root's right to override modes, so the kernel itself refuses them.

## What else the quick tests found on 3.14

- conda-forge's `posix_spawn` lacks `setsid`, so a folder's query workers couldn't start. They now get a process group.
- `asyncio.shield` logs a failure whose caller has gone, so `build` printed tracebacks. `shielded` keeps the old way.
- python-graphblas needs a library before version 10, which has no wheel for 3.14. With version 10, 43 of 95 tests that use it failed.
  The `algebra` extra leaves it out there, and those tests skip.

## Versions that were taken on trust

- etcd was held only to a lower bound. A folder now stays in its series or goes one listed step up. 3.6 has never been
  run, but stays listed, since the manual described the step to it and a folder can't go back.
- ISA-L's structure is checked at import, in under a millisecond. isal 1.7.0, 1.8.0, 1.9.1 and conda-forge's 1.8.0 pass, with
  identical Huffman tables. A fingerprint in each carry's tag would also do, but every stored carry would be remade. Arm was not run.

## Changed tests

- The test of a pipe that doesn't block waits for the pipe to be drained, and not for a buffered write to show.
- etcd 3.7 is refused as unknown, so the test that expected advice on reaching it now expects a step down to be refused. `test_etcd_steps.py` has every pair.
- The test that an old sender gets no steps went with the header. Longer gaps are tested by the caller's role.
- The simulation's trace sorts the watermark's bytes: see [simulation](simulation.md). Sorting sets changed what each seed does, as any change of the source did before.

A second reading found the first three as strict as before. The pipe's test still fails if an empty read is taken for the end. The advice on etcd's steps is still checked, for 3.6. The trace was weaker, since two watermarks with the same bytes in another order looked alike, so it now holds the floor and the sorted set.
