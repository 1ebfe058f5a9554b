# J41: the judge counted lost copies as present

- **Found by** a review of the project's own records.
- **How it showed:** For 30 s after a fault took a copy, a deletion could rest on it. A copy with flipped bits counted until a node found it.
- **Cause:** Surplus copies are deleted by design, and a fault can always come between a survey and its deletion. The judge allowed for that by the clock.
- **Fix:** A lost copy counts only if the fault came after the very audit that orders the deletion had asked its node, and still for at most 30 s. Flipped bits are a loss from the moment of the fault, also for acknowledgements and for the return of full redundancy.
  The one exception is a deletion's other shards of the same stripe, which no audit reads ([J5](J5.md)).
- **Cost:** None.
- **Test:** Every tier of whole nodes. The planted `stale-survey`, in `tests/simulation/test_plants.py`, shows that the judge would notice.
