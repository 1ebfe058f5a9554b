"""Lists of addresses as they are typed, saved and published: plain text, tables and JSON.

A list selects every address that it names, or stops with the line and the cause. A heading decides what
its column is. Where none does, every row has a say, and a column that may have two meanings is refused.

text -> `grid` or `documents` (rows) -> `tally` -> `columns`, with `ranges` and `lengths` -> `reader`,
whose rows `layout` checks, and whose entries `accounts` compares with what was written
"""
