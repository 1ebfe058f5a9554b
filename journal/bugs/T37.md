# T37: A link to a tap's folder took that tap's packets and its sign-off

- Found by: an independent tester of the clients and connectors.
- How it showed: A tap `latest` was signed off in the place of `west`.
- Cause: A folder was entered under the first name that led to it.
- Fix: Links come last, and one to a folder that is read anyway is named as skipped.
- Cost: None.
- Test: `test_links_to_what_is_sent_anyway_neither_name_a_tap_nor_hold_it_back`, in `tests/client/test_done.py`.
