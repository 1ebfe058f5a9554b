# Room and absent nodes during the migration

The migration from format 1 copied a whole day before it deleted any of it, and decided who was absent before it looked at the disks. That cost captures in five ways
([O3](bugs/O3.md), [O4](bugs/O4.md), [O5](bugs/O5.md), [O18](bugs/O18.md), [O29](bugs/O29.md)). It now follows three rules.

1. An old capture is deleted when the record of its new copies is in the journal, and not before.
2. A blob is lost only if every member that isn't drained has listed its folder without it. What is left of it is spared.
3. Published captures go early only when most disks have stayed full for 10 s with no progress. The oldest day goes first, and only if all of its matrix has been copied.

| Option | Why not |
| --- | --- |
| Run the janitor during the migration | No day names the imported captures or the old blobs yet, so it would delete both |
| Sweep `captures/` for blobs that no import names | After a second loss of the catalog, those may be the only copies |
| Import with fewer copies when nodes are absent | The old copies could then not be deleted, which needs twice the room |
| Keep the old members in place | The catalog's proof and the first placement groups would have used labels of format 1. They are entered after the proof |
| Count `out` members as needed | Three machines that died long ago would stop every upgrade. They only stop a blob from being called lost |
| Only spare a capture that the new parser refuses | Spared blobs are not repaired, and its day may be unpublished |

Imports that fail part way leave shards, which take room until the migration ends. So a day's imports all run to their ends, and a day's next try reuses the tiles that it has copied, even under another coordinator.
`tests/releases/0.5.0-migrating.tar.xz` is `0.4.0-history.tar.xz` after commit a2e73b1 had migrated two of its five days and was killed.
