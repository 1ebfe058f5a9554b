# O165: `token create --out` deletes the file of a token that may exist

- **Found by** a developer, who tried a lead from an independent tester of the operator's tools.
- **How it showed:** The command spans a restore, and says that it "may or may not have taken effect". Its file is gone, though the token may be listed.
- **Cause:** Only a timeout was taken to leave that open.
- **Fix:** That refusal keeps the file too.
- **Cost:** None.
- **Test:** `tests/client/test_tokens.py`.
