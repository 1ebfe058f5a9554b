# R421: A flood of one subnet hides that of another in its /16

- **Found by** an independent tester of the fixes to analysts' answers.
- **How it showed:** 10.5.1.0/24 gets a flood of 3,000 packets in hour 3, and 10.5.200.0/24 gets one of 30,000 in hour 15. `hunt --all` lists only 10.5.200.0/24, with the hours 3 and 15. If both floods hit one subnet, the finding gives only the smaller one's size. Release 0.7.0 does the same. A /20's flood in hour 15, after a denser one of a /24 inside it in hour 3, now loses its hour too, which 0.7.0 kept.
- **Promise:** docs/hunting.md says that there is one finding for each incident, and that three hours without it end one. This is a variant of [R406](R406.md).
- **Cause:** `_carpets` in `analysis/hunt/incidents.py` joins events whose prefixes nest, whatever their hours. The event of the /16 holds both subnets, so it ties their floods together.
- **Suggested fix:** Have `_is_together` join nested prefixes only if their hours meet, and let no event about the whole day lead a group.
- **Fix:** None yet.
- **Test:** `tests/finds/clients/r421_a_carpet_hides_another_in_its_16.py`.
