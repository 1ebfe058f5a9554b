# Drops that a capture states

**Problem.** A pcapng that said 5,400 of 6,000 packets were dropped gave a day with `may_be_incomplete` false.
Packets that offloading had merged got no word, and the note on tunnels vanished once half the packets were later fragments.

**What writers do.** The pcapng draft counts an interface's drops from the start of the capture, which may lie in an earlier file.
dumpcap 4.0.17 was stopped during floods on a veth. With one file it wrote 26,363 drops at its end, and gave that block's times in microseconds,
though its interface said nanoseconds. With `-b duration:2` it dropped 76,657 and wrote no statistics in any of four files, which we had not expected.
libpcap's DAG reader shows which ERF types have a colour in place of the loss counter.

**How to count.** None of the rejected options was built.

| Option | Result |
| --- | --- |
| Add up each file's statistics | Counts that go on through rotations, such as 10, 10 and 25, give 45 for 25 |
| Make statistics part of the identity | Files that a release took would count again |
| Keep statements in the day's record | It is written at each upload, and would grow with every file |
| **Chosen:** packets' counts go in their hours, and a statement tells its rise over those with the same start | Shared beginnings, appends, pieces and compaction need no rule of their own. A count across midnight is only "up to" |

Closing statistics often come with no new packet, so their upload is equal to what the day has. The day then takes a receipt with no packets, head or bytes,
which rounds and archives carry like any other. The watcher sends such a tail once the file is closed. A restore that merges two histories keeps those of both.

**Merged packets.** No capture records its link's MTU, and a handshake's segment size would need state for each flow. So only frames of over 16,384 bytes count,
which we know of no Ethernet hardware to carry. A limit of 9,216 would find more, but would accuse links with larger jumbo frames.

**Fragments.** The tunnel's share leaves out later fragments. Matching them to their first would need state in each piece's carry.

**Speed.** The walk alone, over 200,000 frames of 64 bytes on one core of a busy machine, in CPU ns a packet. Each run is the best of 40 passes. The builds took turns, eight times.

| | Before: best, median, worst | After |
| --- | --- | --- |
| pcap | 25.5, 26.5, 46.1 | 25.1, 26.1, 52.7 |
| pcapng | 22.8, 23.3, 43.9 | 23.2, 23.6, 46.8 |

Three earlier turns were too noisy to tell anything, from 23 to 45 for either build.

A first version tested for merged packets in the plain loop, and took 24 to 25 ns for pcap against 22 to 23. Now such a packet leaves that loop by a test that it already had.

## One rule

Testers found eight wrong or missing caveats, from [U1003](bugs/U1003.md) to [U1009](bugs/U1009.md), and [V1007](bugs/V1007.md). Most came from keeping only a writer's largest count, and from guessing where a count began.
Now what a counter gains between two readings was dropped between them. That is certain only if the readings give their start and none has fallen. The rejected options were weighed by reasoning.

| Question | Option | Verdict |
| --- | --- | --- |
| Counts without a start | Their rises are certain | Two writers' files in turn, which say 1,000, 5 and 1,000, would give 995 drops that never happened |
| | They are all upper bounds | Chosen |
| A count that falls | It has wrapped, so later rises are certain | Two writers that began in the same second look the same |
| | It goes on as an upper bound | Chosen |
| A counter's value at midnight | Readers open the day before too | Every query would pay, and a day's caveat would change when another is deleted |
| | The day takes it in a receipt of statements | Chosen. A day that lacks it only says "up to" |
| [A recorder's pause](bugs/W1102.md) | The watcher reports it | A new record, which `build`, `send` and an outage would all miss |
| | A file with no packets states it | Chosen |

A file of 5,000 statistics that fall in turn took 4.6 s of CPU while each was thinned at once, against 0.16 s before. So they are thinned in batches.
A first version of the build left days unpublished that had been told only of drops, since it went by acknowledgements.
