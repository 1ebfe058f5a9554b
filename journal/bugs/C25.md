# C25: A new coordinator takes a tap's sign-off while the tap's upload is under way

Status: open. Rank 2, wrong answer.

An independent tester of the cluster's core found it, from an earlier tester's lead.

- Promise: API-6 and B5. `sign-off` gets 429 while one of the tap's uploads is under way.
- Shows: a slow `PUT` of the tap's last file was open, and its sign-off got 429 and was repeated. When the coordinator was killed, the sign-off got 200. The day was published with 3,000 of 6,000 packets and no note.
  The same upload was then acknowledged, which makes a further version.
- Cause: `Leases.__init__` (`control/leases.py`) loads each lease with no `asked_s`, so `is_under_way` doesn't count it until its sender renews it. A node that waits for a body's bytes doesn't report the upload either.
- Suggested fix: count a loaded lease as just asked for, and for long enough that its sender can find the new coordinator.
- Script: `tests/finds/core/c25_sign_off_passes_upload_after_failover.py`, 25 to 50 s. It kills up to three coordinators. It showed in 3 runs of 3, and the control gave 0.
