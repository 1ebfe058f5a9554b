# P140: a re-send and a rebuild lost a packet that 0.4.0 had dated in another day

- **Found by** a developer, when `test_what_format_1_took_is_not_counted_again` failed once on a busy machine.
- **How it showed:** A file's last packet had a fraction of a whole second, just before midnight. The migration kept its 121 packets as 0.4.0 had counted them. It was sent again while slots were moving, and after a rebuild the day had 120.
- **Cause:** The stored copy didn't look whole, so the re-send replaced it, along with its old leaves. Today's parser dates the last packet in the next day, which takes nothing of a file that has been counted.
- **Fix:** A re-send doesn't replace a capture of format 1 if it has packets in a day that takes none of them (`judge` in `plan/admission.py`).
- **Cost:** Sending such a file again can't mend it if every copy of its bytes or its leaves is lost.
- **Test:** `tests/releases/test_misdated.py`.
