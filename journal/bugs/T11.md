# T11: The watcher died when the tap's clock was ahead

- Found by: an independent tester of the taps and `build`.
- How it showed: It exited 1 with "hasn't begun" at every start.
- Cause: A refused sign-off was not caught.
- Fix: It is reported once and tried every minute. A clock that is set back no longer holds up what waits for a time.
- Cost: None.
- Test: `test_a_sign_off_that_is_refused_is_reported_once_and_tried_later`, in `tests/client/test_watcher_troubles.py`.
