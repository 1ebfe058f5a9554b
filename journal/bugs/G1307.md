# G1307: a restore of two histories brought the former home archive back

Status: fixed.

- **Found by** an independent tester, on `c5a8843d`.
- **How it showed:** One history moved the home, and let a day expire there. After the restore the cluster's readers were refused that day, and other days expired into the former home.
- **Cause, fix and test:** Those of [G1301](G1301.md). The record of the home was taken from the first history that had one.
