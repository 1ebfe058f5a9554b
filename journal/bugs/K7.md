# K7: weakened promises and caveats allow wrong results

Status: open in part. Rank 2.

- **Found by** a review of the manual of 0.7.0.
- **How it showed:** That release weakened or changed 29 promises, and had 42 caveats. A wrong result, loss or leak under default settings among them is a bug, unless no fix is possible.
- **Fix:** [The verdicts so far](../weakened-promises.md) cover some of them. Of the 14 that the review put first, A10, A11, A23, W3, W4, W15, W16, W19, W24 and W34 have none there.
- **Test:** Each bug that the verdicts link to names its own.
