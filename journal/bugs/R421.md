# R421: A flood of one subnet hides that of another in its /16

- **Found by** an independent tester of the fixes to analysts' answers.
- **How it showed:** 10.5.1.0/24 gets a flood of 3,000 packets in hour 3, and 10.5.200.0/24 gets one of 30,000 in hour 15. `hunt --all` lists only 10.5.200.0/24, with the hours 3 and 15. If both floods hit one subnet, the finding gives only the smaller one's size. Release 0.7.0 does the same. A /20's flood in hour 15, after a denser one of a /24 inside it in hour 3, now loses its hour too, which 0.7.0 kept.
- **Promise:** docs/hunting.md says that there is one finding for each incident, and that three hours without it end one. This is a variant of [R406](R406.md).
- **Cause, before the fix:** `_carpets` in `analysis/hunt/incidents.py` joins events whose prefixes nest, whatever their hours. The event of the /16 holds both subnets, so it ties their floods together.
- **Fix:** The narrowest hourly events lead. Another joins one only if it is hit in the lead's peak, whose hosts name the finding, or nests with it and peaks in its hours.
- **Cost:** A flood that moves to another subnet each hour is a finding for each.
- **Test:** `test_a_carpet_hides_no_other_in_its_16` in `tests/analysis/test_hunt_episodes.py`.
