# R70: An idle console page whose day was deleted said that its version had expired

- Found by: an independent tester.
- How it showed: The page dropped its badge, and said "version 1 has expired". Only a page with selected or typed text was marked as deleted.
- Cause: An idle page is opened again at once, and the failure replaced the badge and the notice. A store gave one reason for every version that was gone.
- Fix: The page keeps the deleted version's badge and notice beside the failure. A day that was ever deleted names both reasons, since it doesn't record which versions went with it.
- Cost: None.
- Test: `test_an_idle_page_says_that_its_day_was_deleted` in `tests/console/test_standing.py`.
