# H301: Taking a day back undoes a tap's withdrawal

- **Found by** an independent tester of recorded histories.
- **How it showed:** A tap withdrew its sign-off of an expired day. After `archive --from`, the day was signed off, and its next version had no caveat.
- **Cause, fix and test:** It is the same bug as [O301](O301.md).
