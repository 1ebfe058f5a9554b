"""Lists of addresses as they are typed, saved and published: plain text, tables and JSON.

text -> `grid` (rows of cells) -> `columns` (what each is, judged by every row) -> `reader` (ranges)
"""
