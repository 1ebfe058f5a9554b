# C83: published captures are deleted early for a file whose `send` has been ended

- **Found by** an independent tester of the fixes to room.
- **How it showed:** `send` of a file of 100 MB said "room is being made for it", and was ended at once with Ctrl-C. Ten seconds later four of five days lost their captures, and the disks were left nearly empty.
- **Cause:** A want lasts for `WANTED_S`, 60 s, after its sender last asked (`control/wants.py`), and captures go after 10 s. A sender that waits asks every few seconds, but one that is interrupted, is killed or times out withdraws nothing. So an operator who sees the message can't stop the deletion.
- **Fix:** Captures go for a file only if its sender has asked again after the 10 s have passed. The want itself still lasts for 60 s, so that a tap which gives up early and tries again gets its room.
- **Cost:** Room comes up to 2 s later, and up to a minute later if the sender of the largest waiting file has gone. Replaced versions may still go early for such a file.
- **Test:** `test_no_room_is_made_for_a_sender_that_has_gone`, in `tests/placement/test_wants.py`. The tester's script passes.
