# V7: a failed panel was never tried again, and the tap filter hung after a node's loss

An independent tester of the console found both. A panel whose request failed once kept its error for good. After the loss of a node that held a tap's sum, a filtered page was blank for 60 s.

A page was drawn again only if its look at the list of days had failed. And the client waited its full 30 s for the sum's only holder, once to scan and once to slice, though the roster had that node as down.

A panel that fails for any reason but a mistake in the question has its page opened again, every ten seconds. A read of a sum in scratch gives up as soon as the roster has its holder down, and the sum is made again. That serves Python's `day.tap(...)` too. The cost is a look at the roster, at most twice a second, while sums are read. A node that is paused just before or during a read, and isn't yet called down, still costs one wait.

`tests/console/test_standing.py::test_a_failed_panel_is_asked_for_again` and `tests/kept/test_lost_sums.py` show them.

The one wait for a paused node is only a cost. It ends by itself, with the right answer, so it has no expected failure.
