# R12: Damaged scratch gave false packets and rows

- Found by: an independent tester of the readers and exports.
- How it showed: 12 flipped bits put 12 packets that were never captured into the file of `packets`.
- Cause: Scratch is read by range, and only its length was checked.
- Fix: Each 8 KiB of scratch has a checksum, which also depends on its place and its run. Damage counts as lost scratch, which is made again.
- Cost: A checksum is computed on each side, and a range is fetched in whole blocks.
- Test: `test_an_answer_goes_on_when_its_scratch_is_damaged_or_lost` in `tests/kept/test_scratch.py`.
