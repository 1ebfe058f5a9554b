# O43: `create-token` changed a token's role, and gave one secret two names

- **Found by** an independent tester of the operator's tools.
- **How it showed:** A revoked secret worked under its other name, and the last admin could be made a reader.
- **Cause:** A repeat was recognised by its name and secret alone.
- **Fix:** A repeat must be equal, and a secret that is in use is refused. A revocation ends every name of its secret.
- **Cost:** None.
- **Test:** `test_a_secret_has_one_name_and_one_role`, in `tests/cluster/test_state.py`.
