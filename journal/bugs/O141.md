# O141: a restore drops an old catalog's token if the lost history has one of that name

- **Found by** an independent tester of the operator's tools.
- **Promise:** A token that an old catalog made "is kept, unless the lost history had revoked a token" (docs/operations.md).
- **How it showed:** The lost history makes a tap's token. The old catalog lacks it, so the operator makes it again under that name, and the tap sends with the new one. After "Restored.", the tap is refused, and the token that was replaced works again. Only the coordinator's log says so.
- **Cause:** `restored_tokens` in `control/restored_tokens.py` keeps one grant for each name, which is the first history's.
- **Fix:** Neither was revoked, and nothing shows which is in use, so both are kept. The old catalog's keeps the name, and the other gets a suffix from its digest, as in `east~3fa91c`. Revoking `east` revokes both, since an operator who does that means to shut out whoever has it.
- **Cost:** The token that was replaced works until it is revoked. `token list` shows it, and the log names it.
- **Test:** `test_a_token_that_both_histories_made_keeps_both_secrets_until_its_name_is_revoked`, in `tests/simulation/test_side_histories.py`. The tester's script passes.
