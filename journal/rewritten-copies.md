# Copies by `editcap` that no identity foresees

`editcap` rounds binary times down, dates untimed packets 1970, and swaps the bytes of NFLOG and pflog headers and of CAN ids. A census has the identity of one
such copy, which therefore counts once. Four kinds still counted twice: a copy of a copy, two copies in different formats, a copy of a file that
was sent as appends, and a copy of a file that 0.5.0 took ([P6](bugs/P6.md), [P52](bugs/P52.md)). Two taps on one link have the same packets
at nearly the same times, and must still count twice.

## The two promises

1. Receipts that have a packet in common know it, and have it in the same day. A file for which that can't be arranged gets no receipt.
2. A refusal advises a cut only if the days are shown to hold just the packets that it drops, by an identity, or by their number, their cells' fingerprint and their last 100 packets ([P122](bugs/P122.md)).

The first rules guessed at these from a file's days and length, and each patch left a variant. Now a census notes the two facts that were guessed: its first untimed packet, and a hash of its first 100 frames.
`tests/client/test_copy_histories.py` holds random histories to both promises, with boots in 1970, untimed packets, forks, appends, deletions and expiries. It found [P131](bugs/P131.md) and [P132](bugs/P132.md), and passed 6,000 histories after their fixes.

## The rule

Where two captures seem to part, their first 100 packets are read, or just the next one after a shared beginning. If those differ only as copies do, the upload is refused, with the other file's
name (`work/rewritten_copies.py`). This uses the captures themselves, so it also works with
receipts that have no second identity.

Times tell a copy from another tap. One copy maps each tick to one other tick, so all 100 times must be the same number of copies apart, and at
most eight (`capture/rewriting.py`). Another tap's delay varies from packet to packet. A decimal time stands for all the ticks that would give it.
Ticks finer than 2^-34 s overflow in `editcap` 4.0, and that one wrong time is accepted too ([P81](bugs/P81.md)).

To find the other capture, a census lists the heads that its first packet may have in other forms. Most captures list none, and nothing more is
read for them. An append can't be compared in another form, so one that meets a copy ends its chain, and the watcher begins the file again, ever more rarely if it gets no further ([P120](bugs/P120.md)).

## Copies that date packets 1970

An untimed packet takes its neighbour's second, and `editcap` dates it 1970. So the two files have it in different days. Each day adds up its own
receipts, and a compaction, a loss or an expiry can change which of two receipts adds their shared packets.

Letting each file go on from the other was tried, and every repair left a variant ([P50](bugs/P50.md), [P71](bugs/P71.md), [P72](bugs/P72.md),
[P80](bugs/P80.md), [P90](bugs/P90.md), [P91](bugs/P91.md)). Now the later file gets no receipt (`plan/dated_copies.py`). It is a duplicate if the earlier one has all its
packets and has lost none of the days in question. Otherwise it is refused. So an original that follows a copy of its beginning has to be cut, even a watched one.

## What was rejected

| Option | Why |
| --- | --- |
| An identity for each generation | Stored receipts have none, and a pcap copy can't be turned back into ticks |
| An identity with times in 1/64 s, which no copy changes | Two taps 10 µs apart would share about 1,500 packets, and those would be lost |
| Refuse a file whose hours have another's cells | Two taps on one link have the same cells, and a copy of a part doesn't |
| Count the rest of such a copy | Both files would be read to the end, packet by packet, and rebuilds and repairs would need the same way to compare |

## What it costs

A pair of files that begin alike, of which one has something to rewrite, is read from its beginning to where they part. In a `build` folder the
whole file is read once more, to see that it hasn't changed. A receipt in binary times has up to 17 more heads, of 16 bytes each.

If the other capture is no longer kept, its receipt is all the evidence. The upload is then refused if one of the two has something to rewrite, and their first 100 frames are the same.
A receipt of 0.5.0 has no hash of those, so it also keeps out a file that merely starts alike. A second tap in binary times is refused if its clock is within eight
ticks of one whose capture has gone, or if its delay is the same whole number of ticks, up to eight, for all 100 packets. The message says how to go on.
