# H25: one `delete` deletes twice if a restore comes before its reply

Status: open. Rank 2, loss.

- **Found by** an independent tester of the fixes to requests and nodes.
- **Promise:** A stamped call takes effect at most once, and for an hour a repeat gets the first outcome ([the API](../../docs/http-api.md#repeats-and-late-calls)).
- **How it shows:** A `delete` takes effect, and its reply is lost. The catalog is lost and restored while the command goes on trying. If the day has been sent anew and published by then, the command deletes that too, and exits 0. Otherwise it exits 1 with "has no captures and no matrix", though it did its work. A run of the recorded-history check met that message from a `delete` that spanned a restore.
- **Cause:** The journal has the deletion, but leaves out `state/decided/`, "since a restore ends the term of every stamp". The command then gets 412, fetches a new stamp, and is carried out as a new call. It waits for up to 120 s on a halted catalog, which is time enough for a restore.
- **Suggested fix:** Keep the decisions in the journal. Or refuse a repeat whose first stamp is from before a restore, as of unknown outcome. The fix of [H24](H24.md) would spare the second day too.
- **Script:** `tests/finds/history/h25_delete_twice_across_restore.py`.
