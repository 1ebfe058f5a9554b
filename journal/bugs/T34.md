# T34: A refused or half-copied file with an old modification time didn't hold the sign-off

- Found by: an independent tester of the taps and `build`.
- How it showed: The day was signed off beside it.
- Cause: Its time was trusted before its first packet was looked at.
- Fix: A time from before the first packet is not trusted. With no packet to read, the change time counts too.
- Cost: None.
- Test: `test_a_time_from_before_a_files_first_packet_does_not_let_its_day_go`, in `tests/client/test_sign_off.py`.
