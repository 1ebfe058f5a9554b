# T67: a stray packet of the next day brought a sign-off forward

- **Found by** an independent tester of the clients and connectors, from reading.
- **How it showed:** A packet dated tomorrow was sent during the day. At midnight the watcher signed off at once, without the five minutes in which a day's last file may still arrive.
- **Cause:** Once its day had begun, that packet passed for a sign that the tap had moved on.
- **Fix:** The notes mark a day whose packets all came before it began, and it shows nothing until more of it is sent. The rule of [T121](T121.md) has since replaced that.
- **Cost:** One more table in the notes.
- **Test:** `test_a_packet_that_came_before_its_day_does_not_show_that_the_tap_has_moved_on`, in `tests/client/test_sign_off.py`.
