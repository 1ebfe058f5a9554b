# J31: `--so-far` falls behind on a long live day

Status: open. Rank 3, promise.

- **Found by** a review of the project's own records.
- **How it shows:** On eight nodes, rounds slowed from 1.1 s to 6 s within half an hour, and packets were up to 22 s old, for a target of 10 s. No live run has lasted longer, and a full day's 1.15 million appends have never been sent. No answer was wrong.
- **Cause:** Not traced. [The runs' record](../live-on-eight-nodes.md) says where the time goes.
- **Fix:** None. It needs work on speed, on separate machines. The manual's sentences are corrected, which is no fix.
- **Test:** None. It took half an hour on eight nodes and 40 taps with machines of their own.
- **In 0.7.0:** One dense node kept packets under 10 s old for six minutes. With 300 taps on 256 machines they were up to 78 s old after four. See [the large site](../large-site.md).
