# O141: a restore drops an old catalog's token if the lost history has one of that name

Status: open.

- **Found by** an independent tester of the operator's tools.
- **Promise:** A token that an old catalog made "is kept, unless the lost history had revoked a token" (docs/operations.md).
- **How it showed:** The lost history makes a tap's token. The old catalog lacks it, so the operator makes it again under that name, and the tap sends with the new one. After "Restored.", the tap is refused, and the token that was replaced works again. Only the coordinator's log says so.
- **Cause:** `restored_tokens` in `control/restored_tokens.py` keeps one grant for each name, which is the first history's.
- **Fix:** None yet.
- **Test:** `tests/finds/operator/o141_token_made_again_in_the_old_catalog.py`.
