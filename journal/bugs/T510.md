# T510: `send --done` runs far past its timeout, and then blames its stamp

- **Found by** an independent tester of the core, as a lead: under faults, `send --done --timeout 20` failed after 53 to 59 s with "the call's stamp is too old".
- **How it showed:** On six nodes, one upload of the tap was kept under way, and the coordinator was killed about every 14 s. The command failed after 55 s with that message. Nothing was lost or signed off. The tester's record is gone, so its faults may have been others.
- **Cause:** The coordinator answered "still under way". Each new coordinator made the stamp old, and `Requester.call` then began the whole wait again with a new one. It gave up at the first old stamp that came 30 s past the timeout, and passed on that message, which is meant for programs.
- **Fix:** Once the timeout has passed, a try with a new stamp takes "busy" as final. The same case now ends after 28 s with "an upload from east is still under way". A call gives up on old stamps only if a try that began late gets one too, and then says so in a user's words.
- **Cost:** None. A try that begins just before the timeout still gets its whole wait, so a command can run past its timeout by that much.
- **Test:** `test_a_change_whose_stamps_grow_old_ends_with_the_coordinators_own_answer` in `tests/client/test_requests.py`.
