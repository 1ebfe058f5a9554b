"""Lists of addresses, read by a grammar: text, tables and JSON. docs/lists.md states it.

Nothing here works out what a heading or a number means. A table that could be read in two ways is
refused with its columns, and the user chooses.

`text` and `documents` cut a file into a `Grid` of cells. `cells` says what one cell is, `choice` reads the
user's choice of columns and writes the advice, and `reader` joins them. `plain` is its quick way
through the ordinary rows of a long list.
"""
