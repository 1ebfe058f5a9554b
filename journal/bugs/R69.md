# R69: Very long lists of IPv6 addresses were refused without the cause

- Found by: an independent tester of the readers.
- How it showed: With two lists of 3 million scattered addresses, a cluster said only that a request was over 67108864 bytes. With one set of 6 million, a folder said that the request was malformed and to use the nodes' version. No answer was wrong, and 0.5.0's nodes have the same limit.
- Cause: The lists go with every scan, and such addresses don't compress. Neither limit knew what had passed it, and the manual named neither.
- Fix: Both refusals name the lists and the remedy, and the manual has the limits. They stay, since they bound what one request makes a node hold.
- Cost: None.
- Test: `test_lists_that_are_too_long_for_a_node_are_refused_with_the_cause` and `test_a_set_that_is_too_long_to_send_is_refused_with_its_limit` in `tests/analysis/test_surprises.py`.
