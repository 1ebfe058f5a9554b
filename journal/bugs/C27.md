# C27: One slow upload holds up every drain

Status: open. Rank 3, hang.

An independent tester of the cluster's core found it, from an earlier tester's lead.

- Promise: OPS-11. `drain` returns when the copies are elsewhere, also for a dead node.
- Shows: one `PUT` was open, and had stored nothing yet. The drain of a dead worker timed out after 35 s with "Leave node 4 on. The last audit left 0 copies to be made". That of a live one did so after 50 s.
  With no upload open it took some seconds. By the code it waits for as long as the upload lasts, which is hours for a large file on a slow link, or for a capture that is piped to `curl`. The message doesn't name the cause.
- Cause: `Janitor._is_settled` (`control/janitor.py`) keeps a node in its groups' `leaving` until every id that is older than the move has ended, whether or not that upload was ever placed in those groups.
- Suggested fix: at least have `drain` name the uploads that it waits for, and say so in the manual. Don't wait for them on behalf of a dead node, since an upload can't end with a shard on a node that is down.
- Script: `tests/finds/core/c27_open_upload_holds_drain.py`, 50 s. It showed in 2 runs of 2, and the control gave 0.
