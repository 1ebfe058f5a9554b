# J1301: a flood from one high port was given too few sources and bytes

- **Found by** an independent tester of the fix to [R1303](R1303.md), before its release.
- **How it showed:** 20,000 reflectors on udp/5060 "came from 18,721 sources", with 6% too few bytes.
- **Cause:** The flood's rows were selected by their lower port, which left out the packets to random ports below the reflectors'.
- **Fix:** They are selected as `--service` does it, by either port.
- **Test:** `test_nor_does_one_from_a_high_port_lose_the_packets_to_lower_ones` in `tests/analysis/test_hunt_figures.py`.
