# R38: A length, mask or range's end beside an address is passed over in several forms

Status: open. Rank 2, wrong answer.

- Found by: an independent tester of the readers' fixes.
- Promise: A list selects every address that it names, or stops the command with the line and the cause.
- How it shows: Each of these selects one address or two, with no note: `10.0.0.0 (/24)`; `10.0.0.1 - .20`; `Start IP,End IP` over `10.0.0.1,20`; `network,netmask` over `10.0.0.0,ffffff00`; `start,count` over `10.0.0.0,256`; and in JSON `{"net": ["10.0.0.0", "255.255.255.0"]}`, `{"range": ["10.0.0.0", "10.0.0.255"]}` and `{"start": {"ip": ...}, "end": {"ip": ...}}`. 0.5.0 misread them too. A spreadsheet's error, such as `#N/A`, in a last column of lengths passes for a remark, and its prefix for one address.
- Cause: In `analysis/lists/`, a column counts as lengths only if its cells start as numbers do, even under the heading `netmask`. `_headed_ranges` looks only at columns of addresses, so a heading `End IP` or a lone `start` is ignored. `_Json._records` makes each string of an array a row of its own, and forgets the key around a nested object.
- Suggested fix: Refuse a filled column that is headed as a length, mask or end and can't be read as one, and any other cell that holds `/N` or starts with a dash and a dot. Give a JSON array of two addresses the checks of a line, and name nested values by their path.
- Script: `tests/finds/readers/r38_length_or_end_is_passed_over.py`.
