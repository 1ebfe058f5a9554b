# R90: Plain lists under `ip,count`, `ip,ttl` or `ip,host` are refused for one row

Status: open.

- **Found by** an independent tester of the readers' fixes.
- **How it showed:** `address,count` over `10.0.0.128,128` and `10.0.0.5,7` is refused, since the column "may give numbers of addresses". Those are the headings that another refusal recommends. So are `ip,packets` and `ip,ttl`, even as `@FILE:ip`, but only if half of the rows fit, so the list must be short. `ip,host` of any length is refused for one reverse name such as `static.128.0.0.10.clients.example.com`, where `ip,hostname` is read. 0.5.0 read all of them rightly.
- **Cause:** R82's fix weighs sizes under any heading, and `Columns._of_lengths` (`analysis/lists/columns.py`) doesn't ask `is_count` about them. R81's fix takes `host` for a heading of addresses (`Columns._is_text`), and the digits within a name for an address.
- **Fix:** None yet.
- **Test:** `tests/finds/readers/r90_plain_lists_refused.py`.
