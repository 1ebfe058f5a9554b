# V10: IPv4-mapped addresses had no page

An independent tester of the console found it. A click on `::ffff:10.0.0.1` gave "is not one address or prefix".

It was read as a filter's set, which holds both forms of a mapped address.

A page's address and the heat map's window keep the form that was written.

Shown in Chromium by `tests/console/test_filters.py::test_a_mapped_address_has_a_page_and_a_place_on_the_map`.
