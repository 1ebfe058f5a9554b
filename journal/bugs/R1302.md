# R1302: `hunt` judged a link of over four million rows in parts

- **Found by** a reading of the scans' plans, and then reproduced with smaller scans.
- **How it showed:** One host sent another 60,000 packets from as many ports. With scans of 20,000 rows, the flood "came from 5 sources", and lost its `peer`.
- **Cause:** A link that no scan can hold is cut among its rows, and each part counted as a link.
- **Fix:** A scan hands such a part on as an edge, as it does a rolled-up row, with only each row's lower port. The parts are added up and reduced once. A survey also drops the taps.
- **The option that lost:** Adding the parts' records up can't give the number of ports, nor a host's peers. This was reasoned.
- **What is left:** By its lower ports a link has at most 3.1 million rows for each protocol and tap. One with random ports all day that two taps see can therefore still count as several sources, though its value is whole. A new service on such a link is counted only where its port is the lower.
- **Test:** `test_a_link_with_more_rows_than_a_scan_holds_is_judged_whole` in `tests/analysis/test_hunt_tiles.py`.
