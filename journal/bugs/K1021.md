# K1021: `--service` gave a server on a high port a fraction of its packets

- **Found by:** a study of an analyst's work. It was a known issue of 0.10.0.
- **How it showed:** `--service tcp/37215` had 477 of that server's 16,724 packets, with no caveat.
- **Cause:** Each packet was filed under its lower port, which for such a server is often the client's.
- **Fix:** New days keep both ports, in [the table](../format-7.md). A day of an earlier release can't know the answer, so it refuses a port from 1024 up, and names `rebuild`. A caveat, which was tried first, still let the wrong figure into a script.
- **A lower port** is answered on such a day, since clients use none. It lacks only packets between two well-known ports, and the caveat `lower_port` now says that.
- **Cost:** Once such a day's captures have expired, a high port is found only in its list by service, under the lower port.
- **Test:** `tests/analysis/test_table.py::test_an_older_day_names_the_column_that_it_lacks`, and `test_readers_of_a_low_port_are_told_which_days_have_only_lower_ports`.
