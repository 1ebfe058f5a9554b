# Keeping the catalog's changes on the nodes

## The problem

A restore in 0.4.0 counted every stored capture again and decided each admission anew, from notes, archives, markers, an old catalog and a backup.
It could publish 27,000 of 30,000 packets and call that healthy, take a day back a version, or adopt a manifest that had never committed. A restore of 1,000 days took 141 s.

## Options

| Option | For | Against |
| --- | --- | --- |
| Each upload writes its own record to the nodes, and then commits | The coordinator writes no blobs | A record may be of an upload that was aborted, so that needs a retraction, and an old disk can miss it. A set has no gaps to notice. Receipt numbers aren't known yet. Tombstones, sign-offs and publications each need a writer of their own |
| Commit, then have the coordinator copy the change to three nodes, then answer | Every record on a node is true. Batches name their commits, so a gap shows. Uploads that end together share one write. Tokens, taps, settings and placement come back too | One replicated write on the way to each acknowledgement and each publication. A catalog that was used after going backwards forks the journal |

We chose the second. Both pay one commit and one replicated write, in a different order, and in the second a round can start at the commit.
Retractions, notes, markers and archives were never built or are gone.

## What it had to get right

- **A crash between the commit and the copy.** Each commit notes which keys are not yet on the nodes, and the next coordinator writes those again.
  Writing a checkpoint at every takeover would be simpler, but would put megabytes on the way of a close whose coordinator has died.
- **The journal's end.** A gap in the middle shows by itself, but a lost last batch doesn't. So heartbeats carry the newest journalled commit, and
  a restore also refuses when three disks in more than one zone are absent, empty or old.
- **Forks.** Each batch carries its term's lineage, so batches sort into histories. For each day the history with the later deletion, then the higher version, wins.
  The other's receipts are offered again through ordinary admission. The catalog that went backwards is never taken as the main history,
  since it commits twice a second while halted and can outrun the true one.
- **Deleting.** Blobs go only after the change that let them go is in the journal. Otherwise a restore would point at tiles that no longer exist.
- **Aborted ids.** The first version kept the old catalog's abort watermark. A lost history may have aborted an upload and deleted its pieces, so a restore now aborts every earlier id.

The restore doesn't change a running coordinator's memory. It works out the new catalog, ends its term, and the next term starts from it like any other.

## Answering before the nodes had been heard

The independent fault check found two windows in which a false catalog answered. An emptied one knew no nodes, and served for 1.1 s until the first worker
came back to halt it. An old one, started while the workers were still off, served for 22 s, and a reader saw a publication go back.
So a coordinator that has followed no other now waits for most nodes, or for all but a tolerated loss, and a new catalog waits 8 s for any.
The same run showed the journal written to two nodes because seven were down. It now needs three wherever a cluster has five.

Two limits are left. A disk saves its last commit every five seconds, so after a crash and a rollback of less than that, sound disks look like old ones.
The restore then refuses, and overriding it marks days as doubtful though nothing was lost. 0.4.0 went on unaided there, without proof.
And a cluster of three or four nodes answers with two unheard, as it must to outlast two losses, so an old catalog beside only old disks answers until another node returns.
