# R603: A repeated scan's targets are listed as beacons, and crowd out a real one

- **Found by** an independent tester of the taps and the analysts' answers.
- **How it showed:** An outside address sends the same 300 hosts three packets in each of 14 hours. Beside the scan, `hunt` lists 200 of its links as beacons. That is the limit, so an inside host's real beacon is left out, with only the note that the list was cut. An inside scanner gives as many. Release 0.7.0 has it too.
- **Promise:** docs/hunting.md says that one incident is one finding, and that those who only knock from outside rank last. This is a variant of [R529](R529.md).
- **Cause:** `_beacons` in `analysis/hunt/incidents.py` sets the beacons against floods, but not against scans.
- **Suggested fix:** Drop a crowd of over ten beacons from one address that lie within the hours of its scan.
- **Fix:** None yet.
- **Test:** `tests/finds/clients/r603_a_repeated_scans_targets_are_beacons.py`.
