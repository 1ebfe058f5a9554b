# H23: a `delete` that was held up is carried out after a later `publish`

Status: open. Rank 2, loss.

- **Found by** an independent tester of the fixes to requests and nodes.
- **Promise:** A stamped call takes effect "never after a later call about the same day" ([the API](../../docs/http-api.md#repeats-and-late-calls)).
- **How it shows:** The link fails under a `delete`, and the operator ends it with Ctrl-C. The day is still there. A tap sends another file, and `publish` returns 0. The link heals within 30 s of the stamp, and the day is deleted, with the file that was acknowledged after the command had ended.
- **Cause:** `Decisions.require_current` refuses a call only if a later decision's subject is a beginning of the call's own. That of `delete` is the shortest, so no `publish`, `rebuild`, sign-off or withdrawal outdates it. [The journal](../late-calls.md) chose this, but the manual promises more.
- **Suggested fix:** Have a later `publish` or `rebuild`, or a receipt newer than the stamp, outdate a `delete`. A caller that is still there then asks again. State the real rule in the manual.
- **Script:** `tests/finds/history/h23_late_delete_after_later_publish.py`.
