# R603: A repeated scan's targets are listed as beacons, and crowd out a real one

- **Found by** an independent tester of the taps and the analysts' answers.
- **How it showed:** An outside address sends the same 300 hosts three packets in each of 14 hours. Beside the scan, `hunt` lists 200 of its links as beacons. That is the limit, so an inside host's real beacon is left out, with only the note that the list was cut. An inside scanner gives as many. Release 0.7.0 has it too.
- **Promise:** docs/hunting.md says that one incident is one finding, and that those who only knock from outside rank last. This is a variant of [R529](R529.md).
- **Cause:** `_beacons` in `analysis/hunt/incidents.py` sets the beacons against floods, but not against scans.
- **Fix:** The rule of R529 now holds for scans too, and also for those that are too common to be listed.
- **Cost:** A scanner's own beacon is dropped with its even probes, if it lies within the scan's hours and on the same side of the site.
- **Test:** `test_a_repeated_scans_links_are_no_beacons` in `tests/analysis/test_hunt_crowds.py`.
