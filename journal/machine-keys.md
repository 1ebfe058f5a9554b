# A key for each machine

## The problem

Every machine had `ca.key` ([tls](tls.md), bug J13). One stolen worker of 2,000 could make an admin token, reach etcd, or send heartbeats, and the only remedy stopped the site and changed every client file.

## Options

| Option | Outcome |
| --- | --- |
| A second bearer secret for control nodes | Not built. The coordinator would show it to every relay |
| Workers join with a short-lived token, and control nodes sign | Not built. etcd needs certificates before there is a coordinator, and `ca.key` would stay on five machines |
| **`cluster enroll` issues certificates with a role, offline** | Chosen. 2,000 keys take 3.6 s. Nothing renews them, so they last ten years, and can be revoked |

## Certificates were not enough

| What a worker could still have done | What stops it |
| --- | --- |
| As a relay, make up a heartbeat, a view with a new admin token, or an order to delete | The coordinator signs those. An order names its node, and a heartbeat has the digest of its view |
| Have a control node pass a call on under its own certificate | A control node passes on only what the worker might ask itself |
| Claim a lost commit, and "remember" an admin token for the restore | The tokens that disks remember are signed too |
| Keep the token of an admin who reads a tile from it | An admin's token is a hash chain. Workers get the second link, and admin calls need the first |

A revocation is stored as a token that nobody has. So it reaches the nodes, the journal and backups with no new mechanism.
But dropping a token is safe, and dropping this one is not. A test saw a revoked worker join a cluster whose catalog was lost, and a restore that drops an old catalog's tokens let it in for good.
Now each disk remembers the revocations beside the admins' tokens, a node obeys those from its start, and no restore drops one.

## The journal

A checkpoint that a worker had put on its own disk gave it an admin token at the next restore. Now an enrolled coordinator signs each blob, and a restore leaves out the others. A holder of one that seems the newest counts as absent.
The difficulty is that a forgery looks like an earlier release's blob, and the catalog, which could say when signing began, is what has been lost.

| Option | Outcome |
| --- | --- |
| Believe unsigned blobs if no signed one is found | Not built. It guesses, on the word of the workers that answer |
| Note on the control nodes' disks that signing has begun | Not built. Those disks are lost with the catalog |
| Sign at every site | Not built. Where each node has `ca.key` it proves nothing, and each takeover would import the library |
| **An enrolled node believes only signatures, and begins with a checkpoint if the journal has other blobs** | Chosen. For a catalog that is lost before that checkpoint, `--trust-unsigned` takes the operator's word |

It costs one signature for each batch, as for a heartbeat. Backups are the operator's own files, and are believed as before.

## What failed

- etcd's `--client-cert-allowed-hostname` would have needed one certificate a machine. With it, etcd 3.4.23 started but served no JSON call. By its source, the check also applies to its gateway's connection to itself.
- An intermediate authority for control machines can't be used, since existing authorities have a path length of 0. So etcd trusts a second root, whose key is derived from `ca.key`.

## What it costs

CPU time in memory, on a busy machine. Handshakes are for both ends, in three runs of 200.

| | With `ca.key` | Enrolled |
| --- | --- | --- |
| A handshake between nodes | 0.70, 0.76, 1.02 ms | 1.42, 1.53, 1.61 ms |
| A tap's handshake | the same | 0.91, 0.93, 0.97 ms |
| Signing a heartbeat, and checking it on a node | | 0.02 and 0.06 ms, twice a second |
| A heartbeat's size | 206 bytes | 1,368 bytes |
| The digest of a new view of 2,000 members | | 0.36 ms |

A round that opens a hundred new connections from a node is projected to cost that node 80 ms more. Connections are pooled for five minutes.

## What is left open

Workers store and add the data, so one that is taken can read and falsify it until it is shut out. Its claim of a lost commit now [needs a proof](signed-commits.md).

## A relay's word about its team

Beyond 32 nodes, a node's list of its blobs reaches the coordinator through its team's relay. Surplus copies are deleted and captures expire on those lists.
In the simulation, relays that called a rotten tile sound had the day's captures deleted, and so lost the day. Three other answers came the same way: whether compacted appends are in place, whether a file that is sent again is still whole, and a restore's lists of the journal.

| Option | Outcome |
| --- | --- |
| Hear each holder first-hand before a deletion | Not built. A day's tiles lie on all nodes, and 2,000 handshakes of 1.5 ms (both ends) are ten times the cost below. Each kind of deletion would need a check of its own |
| Ask through two relays, and compare | Not built. It doubles the surveys, and two honest lists differ while uploads go on |
| **Each node signs its answer, with the question, its disk's label and a nonce** (`node/vouching.py`) | Chosen. It is one rule for all four. A node whose answer doesn't check counts as silent, and silence deletes nothing |

Checking 2,000 answers of 2 kB took 0.16, 0.16 and 0.17 s of CPU in memory, and 0.58 s the first time, with the certificates. A node signs in 0.03 ms.
That projects to 0.5% of the coordinator's core for each survey that is made every 30 s. A new file's upload asks none of these questions. A close asks only after a loss, or the holders of appends that its round replaces, at 0.08 ms each. Sites without relays or without enrolled keys pay nothing.

Signatures alone were not enough. A survey needs none, so a relay could repeat an old one to bring its ticket back, and then the signed order to delete that had followed it. Now an order also names a serial number, which the node chooses and never uses twice.

Reports of disks and clocks are [sealed by their own nodes](signed-commits.md#reports-through-a-relay).

## What a test found

A site of 38 real nodes on 37 loopback addresses, in three zones, was set up with `cluster init` and `cluster enroll`. It went through seven states: control nodes still on `ca.key`, nine workers still on it, all enrolled, a killed coordinator,
re-enrolled machines (one with two nodes on different keys), three revoked workers, and those back with their disks.
In each, a day was sent and published, a surplus copy was put on a restarted node, and another copy was removed. The captures expired in 7 to 11 s, both copies were put right in 3 to 5 s, and every day's cells were right. No reply failed its check.

One older fault stopped the main job. An enrolled control node refused the join of a worker that still had `ca.key`, and that worker then ended. Halfway through enrolling, a restart of such a worker was enough, and so were a few seconds without a coordinator.
The check compared the join's time of enrolment, which is 0, with the certificate's time of issue. Now a certificate's lifetime shows whether it came from an enrolment, so an enrolled worker still can't pass for one that can't be revoked.
The test of enrolling in turn met this only when its control node was slow to restart, and then hung.
