# Removal and sign-off on positive proof

About twenty bugs of the taps had one cause: what a watcher couldn't see was taken to be fine. The options below were compared by reasoning, and only the chosen ones were built.

## Where a claim lies

| Option | Verdict |
| --- | --- |
| Only in the state folder | Another user or container doesn't see it ([K1002](bugs/K1002.md)) |
| In an extended attribute of the folder | It is invisible and travels with the folder. But the proofs don't fit, a user who may only read can't set one, and many file systems have none |
| In an attribute of each file | That changes the file's change time, by which every ledger knows it |
| In a hidden folder that anybody may write to | **Chosen.** The state folder keeps its claim too, for a spool that is read-only or that `rsync --delete` clears |

The proofs beside a claim are digests of eight bytes, written in place with 4 KiB to spare. Replacing the list would need room, so two clusters on a full spool would wait for each other for ever. A watcher fills the list only once another has asked, so a tap of one cluster pays 4 KiB and the listing of three names.

A lock in every such folder would show exactly whether a watcher runs, but it would keep the disk from being unmounted. So a watcher renews its claim's time, and only `--take-over` goes by that.

### Where no file can be posted

| Case | Option | Verdict |
| --- | --- | --- |
| [A read-only mount](bugs/W1112.md) | Refuse to start | A tap with one cluster needs no claim |
| | A socket in the abstract namespace | Containers have networks of their own |
| | Locks on bytes of the folder | **Chosen.** They need no right to write, and belong to the inode. A writing watcher makes the claim last |
| [Thousands of inner folders](bugs/W1106.md) | A hidden folder in each | 16 KiB and a listing in each scan for each, and no emptied one could be removed |
| | An attribute on each | **Chosen.** It only has to keep the files until the proofs are posted |

## Who must sign

Watchers that share a ledger agree through it. The first idea was that each stopped one holds every day. That leaves a plain tap unsigned after any change of its folders, since the earlier claim stays. So its folders are listed in its place, and only what can't be listed holds. A paused watcher keeps its lock, so the same is done for any that hasn't scanned in ten seconds.

Ledgers agree through the cluster, which keeps them in the tap's record. A ledger without packets of a day would never sign it, so the reply to its report names the days that wait for it. Having every ledger sign every day would have needed no reply, but a tap with no packets at all would then be signed off.

A ledger is named by its host and a random word in its state folder, since a clone has the word too ([W1114](bugs/W1114.md)). A container would so leave a dead ledger at each start. So a ledger replaces those whose folders it has, as known by a random word in each. File system ids won't do, since cloned machines share them ([W1110](bugs/W1110.md)). At first a replaced ledger that reported again stayed for good, so one run by hand ended a plain tap's sign-offs ([W1104](bugs/W1104.md)). All that such a ledger can add is a file that has left the folders, so it now reports whether it knows of one, and stays only then.

## What stays a premise

- A watcher with a read-only mount and a state folder of its own leaves no lasting claim until a writing one has run beside it ([W1112](bugs/W1112.md)).
- A watcher that has never started claims nothing, and one that has never reached the cluster isn't waited for.
- A lost state folder takes along the holds that its watcher hadn't reported, if that can't write to its folder ([T1401](bugs/T1401.md)).
- An open file's growth is stored every three seconds. No interval would close that window, since a file also grows after its watcher's death.
- The other cluster's proof is its last acknowledgement. It isn't asked again at the removal.
