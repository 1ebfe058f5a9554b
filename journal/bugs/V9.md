# V9: pasted lists lost their line breaks

An independent tester of the console found it. An address with a mask-like line below it became a /24, two lines became a range, and remarks and headings were refused.

The fields were `<input>` elements, in which a browser turns line breaks into spaces.

They are text areas, and their lines go unchanged to the reader of list files.

Shown in Chromium by `tests/console/test_filters.py::test_a_pasted_list_is_read_as_a_file_would_be`.
