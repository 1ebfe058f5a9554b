# Y1107: release 0.10.0 read a day that had been withdrawn

- **Found by:** a tester of the new `delete`, before its release.
- **Showed:** Its readers got the day with no caveat.
- **Cause:** It doesn't know the verdict `withdrawn`.
- **Fix:** Each such verdict follows a `deleted`, which it knows.
- **Test:** The end of [Y1106](Y1106.md)'s test.
