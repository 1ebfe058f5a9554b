# V30: Selected text holds back the caveat of a withdrawn sign-off

- **Found by** an independent tester of the console.
- **How it showed:** A reader double-clicks a figure on a published day's page. A tap's sign-off is then withdrawn, and the page shows no caveat for as long as the selection stays. The manual makes that exception only for a newer snapshot.
- **Cause:** Caveats change only when the page is drawn again, and `follow` in `console/static/app.js` never does that while `isInUse`, even if a pin `isWrong`. Text that is typed and not applied counts as use too.
- **Fix:** When a day's marks change, its pin asks for the caveats again and adds the new ones in place, so the selection and the typed text stay.
- **Cost:** One request for each change.
- **Test:** `test_a_withdrawn_sign_off_reaches_a_page_that_is_in_use` in `tests/console/test_standing.py`.
