# K1070: `hunt` went by who sent packets, and not by who called

Status: fixed on days with the table, for TCP and pings.

- **Found by** a study of an analyst's work, on 0.10.0.
- **How it showed:** A workstation's calls were a flood, backscatter was a scan, and replies were a beacon.
- **Cause:** A day kept only packets and bytes, which don't say who began.
- **Fix:** The table keeps opens and accepts, and [`hunt` goes by those](../hunt-on-the-table.md). That page has the cases and their tests. On a day without the table `hunt` still goes by packets, and says so.
