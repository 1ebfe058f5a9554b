# Judging a doubtful record, and a file's end

The reader counted a record as soon as its bytes were there, and called a file cut short unless one narrow test found damage. Both now need evidence. [Captures](../docs/captures.md#cut-and-damaged-files) has the rules.

The native walk refuses nothing new of this kind. It holds a record until the next header has come, and stops if that is unusual or the record could end with another. `capture/doubts.py` then decides, by the packet's own lengths and checksums.
Each decision rests on a fixed stretch of the file, so chunks, threads and pieces can't change it.

| Tried | Why it went |
| --- | --- |
| Drop any last record that runs into zeros | It loses sound packets, 7% of generated ones |
| Count it whenever its key is safe | Its identity may differ from a sound copy's, and then it counts twice. So the identity before it is kept too |
| Drop a last packet whose zeros reach its checksum | A sound bare header from 0.0.0.0 to 0.0.0.0 was lost. It now takes wiped ports, or right checksums before it |
| Take any header with sane lengths and a near time for a hidden record | Payloads that are rich in small numbers got 24 of 72 sound files refused. In a file that goes on, it now takes a real packet |
| Call a time within a year near | In 2027 the text "pack" is such a time. A step of over a day is doubted |
| Search a record only before a pause | A gap can leave whole records inside one that is followed at once. Every record is searched for its own second, 16 bytes at a time |

`tests/capture/test_spoiling.py` cuts, pads, flips and appends at every offset, for each format and compression. `SPOILING_SEEDS` sets how many captures it tries.
Beyond its own seed, noise after a cut can still pass by chance: it did at 3 offsets in 17 seeds, by spelling a time within a day or a usual EtherType.

## Cost

CPU time on a busy machine, against a2e73b1. The walk is the best of five, in nanoseconds a packet. `build --jobs 1` is the median of five alternated runs.

| | Before | After |
| --- | ---: | ---: |
| Walk: pcap, frames of 80 bytes | 13 | 26 |
| The same as pcapng, and as ERF | 15, 23 | 21, 54 |
| pcap, frames of 1,512 bytes | 120 | 292 |
| With 20 ms between packets, 80 and 1,512 bytes | 19, 167 | 91, 1,419 |
| `build`: 30 million generated packets, zstd | 6.7 s | 8.1 s |
| `build`: 10 million, uncompressed | 1.8 s | 2.1 s |

Those generated taps have under 100 packets a second, so many of their records get the full search.

## Fuzzing

After the last change to C, `python -m tests.capture.fuzz 240 SEED` ran with both sanitizers, for seeds 31 and 32: 6,567 rounds, and no finding. An earlier try of those seeds had stopped at a refusal that named no offset, which was fixed.
Another 19,952 rounds ran without sanitizers.

## The rule in release 0.7.0

A record is doubted if no usual header follows it, or if it could hold other records. Its own lengths and checksums then decide. A checksum that was left for a network card to fill in, or that a snap length has cut off, counts neither way.

| The record | Result |
| --- | --- |
| Runs into zeros or text that begin after its addresses | It counts. If a sound copy of the file is sent too, it still counts once. A file's first packet counts only if its bytes are proved |
| Runs into zeros or text that reach its addresses, and go on beyond it | It counts only if a checksum is right |
| Is the file's very end, and zeros, text or 0xff reach its addresses | It counts unless its headers contradict them. Otherwise the file is cut short |
| Is followed by other bytes that begin no record | It counts only if its checksums are right, or it has a well-known protocol without addresses, such as ARP |
| Is followed by a step of the clock | It counts, unless the bytes around it show that the reader is out of step |
| Ends with the records of another capture | It is one packet if its TCP or UDP checksum is right. If that is unknown, the file is refused when the times fit a restarted writer, or when the packet is sliced and holds a file header. If that is wrong, a file header is enough |

A file that is refused by the last row can be sound. `editcap -F pcapng` makes a copy of it that is counted.
