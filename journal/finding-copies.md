# Finding copies after nodes have gone

**Problem.** Manifests are immutable, and a year has millions of tiles. Repair moves copies. Readers must still find them.

| Option | Why not |
| --- | --- |
| Rewrite pages after each repair | One lost node would make a new version of every stored day |
| A directory in the coordinator, filled from inventories | It grows with history, and every failover must fill it again before anyone can read |
| Placement groups whose members can be swapped | A stalled copy goes to a node outside the group, which needs a hand-off and the deletion of a live blob's copy. A late order to delete could then remove the wrong one |
| Records name the first holders; the roster lists a leaver's heirs | Chosen |

None of the others was built. With heirs, where a blob belongs is a pure function of its record and the roster, so the audit, the reader and the repair
share one piece of code. Surplus copies are never deleted while their blob is live. That wastes some disk after a node returns, and makes deletion's
rule short: nothing names it, and its id is aborted.

**What we got wrong.** Heirs first ignored zones. The fault checks drained a node and found a capture with its whole copy and two stripes in one
zone (fault-checks.md). An heir is now skipped if it would break the rule, and if none will do, whole copies in different zones take over.

**Recovery counts again.** After a lost catalog, the plan was to read receipts kept beside the captures. A growing file's receipt depends on which version
came first, so mixing receipts of different ages could count its shared packets twice or not at all. Each upload therefore leaves only a note of
where it is stored, and recovery admits it again by the ordinary rules. That costs a recount, and needs no second implementation of identity.
Four bugs were still found in this path, all around captures that cross midnight or nodes that are absent. It is the least simple part of the system.
