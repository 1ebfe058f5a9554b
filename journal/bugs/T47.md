# T47: While one of a watcher's folders is missing, it sends nothing from the others

- Found by: an independent tester of the fixes to taps and captures.
- Promise: SEND-16. A folder that can't be read is reported, and the rest is sent.
- How it showed: `send --watch east west` runs, and west is removed, as when its disk goes away. The watcher says "no such file or folder; will keep trying" every 5 s, and sends none of east's files or appends for as long as that lasts. A tcpdump that reuses names overwrites them meanwhile.
- Cause: `Watcher._scan` gives all its folders to one `find_captures`, which raises `NotFound` for a named path that is missing. That ends the whole step.
- Fix: A missing folder is an `Unfinished`, like one that can't be read. It is named once, and holds the sign-offs while the others are sent.
- Cost: None.
- Test: `test_a_missing_folder_is_named_once_and_holds_only_the_sign_offs`, in `tests/client/test_watcher_troubles.py`.
