# R45: A column of networks' sizes is taken for prefix lengths

Status: open. Rank 2, wrong answer.

- Found by: an independent tester of the readers' fixes.
- Promise: A list is refused where it could mean two things, and isn't guessed at.
- How it shows: `network,size` over `10.0.0.0,16` and `10.0.0.64,32` names 48 addresses. It selects all of 10.0.0.0/16, with no note, so as `--exclude` it hides 65,536. 0.5.0 selected the two first addresses. Sizes such as 256 and 1024 are passed over, and select only the first addresses.
- Cause: `analysis/lists/columns.py`, `_of_lengths`, accepts a doubtful heading whenever every address starts a prefix of that length. 8, 16 and 32 are sizes too.
- Suggested fix: Under `size`, refuse if every number is a power of two, whether or not it could be a length.
- Script: `tests/finds/readers/r45_sizes_are_read_as_lengths.py`.
