# O118: a fifth withdrawal makes a restore drop the sign-off after it

- **Found by** a developer, who tried a lead from a review of the restore in the simulation.
- **How it showed:** The histories part after a withdrawal. One then takes four more, and a sign-off, which the restore drops as in [O48](O48.md).
- **Cause:** A day keeps the ids of a tap's last four withdrawals, so the signer no longer had the first.
- **Fix:** An id begins with a commit. One from before the parting is also known to a history that has a later withdrawal of that tap.
- **Cost:** None.
- **Test:** `test_a_withdrawal_outweighs_only_a_sign_off_that_did_not_follow_it`, in `tests/simulation/test_side_histories.py`.
