# V8: a finding's link kept the filters

An independent tester of the console found it. Under a filter of hours or sources, a scanner's link led to a page of zeros.

Findings are of the whole day, but their links were made like any other address's.

They keep only the day, the version and Exclude.

Shown in Chromium by `tests/console/test_filters.py::test_a_finding_leads_to_its_packets_whatever_the_filters`.
