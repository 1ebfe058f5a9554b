# Why a day is deleted

## The problem

Release 0.10.0 took `delete` for no word by itself, and a later `publish`, or every listed tap's sign-off, for the word that the deleted day was wrong. But a day is also deleted for room, and then a late file, a watcher or an operator who followed a message gave that word unawares: [O1007](bugs/O1007.md), [K1009](bugs/K1009.md), [O1006](bugs/O1006.md). Nor did a deletion for room look at the archive ([K1010](bugs/K1010.md)), and a wrong day stayed there until it had a replacement ([K1026](bugs/K1026.md)).

## Options

They were weighed by reasoning, and only the last was built.

| Option | Where it fails |
| --- | --- |
| Sign-offs replace a day only if every tap that it had has signed | It ends O1007 alone. A tap that has removed some files signs off the rest |
| `delete` without `--wrong` just leaves no word | Nothing is hidden, but each late file makes a second life, for which readers are refused. Nothing reads the copy back |
| As that, after reading back from whichever archive last had a run | That may be a bare mount point, as in K1007 |
| **`delete` is an expiry into the home. `--wrong` is a verdict, and `--unarchived` is neither** | Chosen |

## The rule

- A cluster that has a home, or has ever told a run of a version or taken one back, refuses a bare `delete` call. The command then makes a run for just those days, which reads each back and lets it expire. So all that guards an expiry guards it too, and late files stay on their taps.
- `--unarchived` is needed for a home that is out of reach while the disks are full. Without it the operator would have to call a sound day wrong.
- `--wrong` notes the digests of the day's manifests, and of the entries that it came from or expired as. The entries find what earlier releases took back ([O1003](bugs/O1003.md)), and a day that has been thinned since.
- The verdict is `withdrawn` while the day has had no replacement, so that no run warns for ever of days of stray times.
- A verdict's number is at least the time of the deletion. So an archive hears each deletion once, a later `--choose` stands, and a later deletion overrides that. The old test, whether the word `deleted` was there, missed a second deletion. A choice that is made between a deletion and the archive's next run is overridden, which ends in a refusal.
- What 0.10.0 had noted as replaced stays so, and so does a deletion that an operator had followed with `publish`. One that only sign-offs had followed, and that no run has passed on, leaves two lives and a refusal.

## What the first try got wrong

A tester broke it in eight ways, Y1101 to Y1108. The worst was one more guess: a day that seemed lost was deleted with no check ([Y1103](bugs/Y1103.md)). Three came from a life sharing its manifest with the one that it was taken from ([Y1104](bugs/Y1104.md), [Y1105](bugs/Y1105.md), [Y1108](bugs/Y1108.md)).

## Costs, and what is left

- A script that corrects a day needs `--wrong`. Without it the day expires, and the files are refused with a message, so nothing is lost.
- `delete` must run where the home can be read, and takes as long as reading the day.
- Each run reads the lists of every day that the cluster still has, to see that their blobs are there. With nothing to copy, a run over 100 small days in a folder took 1.3 s of CPU, against 0.5 s for 0.10.0 (three runs each). Large days and buckets were not timed. A list that is there and can't be read, as in cold storage, fails no plain run.
- An archive that `delete --wrong` can't write to serves a wrong day until its next run, since one that nobody has changed can only answer as before ([L1302](bugs/L1302.md)).
- An archive's list of taps is that of its last run, and one that only 0.9.0 or earlier wrote has none ([K1085](bugs/K1085.md)).
