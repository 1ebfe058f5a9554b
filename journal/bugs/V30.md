# V30: Selected text holds back the caveat of a withdrawn sign-off

- **Found by** an independent tester of the console.
- **How it showed:** A reader double-clicks a figure on a published day's page. A tap's sign-off is then withdrawn, and the page shows no caveat for as long as the selection stays. The manual makes that exception only for a newer snapshot.
- **Cause:** Caveats change only when the page is drawn again, and `follow` in `console/static/app.js` never does that while `isInUse`, even if a pin `isWrong`. Text that is typed and not applied counts as use too.
- **Fix:** None yet.
- **Test:** `tests/finds/readers/v30_selected_text_holds_back_a_caveat.py`.
