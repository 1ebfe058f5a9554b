# R31: the commands of Python's findings dropped the `Day`'s address filter

An independent tester of the clients and connectors found it. `day.exclude("10.9.9.9").hunt()` found a scan of 1,500 packets, whose command showed 6,500.

Each caller of the hunt had to supply the filter's words, and Python supplied only the taps.

The hunt writes them from its view, unless the command line gives the words that were typed. A set of over 200 ranges becomes `@FILE`, with a note, so that command fails until it is given the list.

`tests/analysis/test_follow.py::test_the_commands_of_pythons_findings_keep_the_filter` shows it.
