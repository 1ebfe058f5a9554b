# A capture's identity, and counting it in pieces

Release 0.4.0 knew a capture by the XXH3 digest of its decompressed bytes. So a file and its copy saved as pcapng were two captures, and
counted twice. XXH3's running state is also 576 bytes that the Python binding can't export, so one process had to read the whole file. The new
identity had to follow the packets alone, have a small state that doesn't depend on where a file is cut, and cost a few nanoseconds a packet.

All figures are from a shared 32-core AMD EPYC virtual machine with a load average of 12 to 35. The same run took up to twice as long from one
minute to the next, so only figures in one table compare.

## The hash

The identity is a sum, over the packets, of a hash of each packet and its index. The sum is the whole state, 16 bytes, and no packet's hash
waits for another's. A chain of hashes would have as small a state, but each link would wait for the last. It wasn't built.

The walk and the hash together, on chunks in cache, in ns a packet. Each figure is the best of 30 to 200 passes, and the rows are from
different minutes.

| Way | Headers of 62 to 92 bytes | 1,514 bytes |
| --- | ---: | ---: |
| 0.4.0: the walk, and XXH3 of the bytes with AVX-512 | 5.5 to 7.1 | 42 to 54 |
| NH on 64-bit words, and a permutation for each packet (`experiments/identity_scalar.h`) | 17.8 to 20.5 | 115 to 153 |
| NH on 32-bit words, twice, with AVX-512: **chosen** | 10.9 to 13.7 | 51 to 83 |
| The same with AVX2 | 15.7 to 22.4 | 86 to 98 |
| The same with SSE2 | 26.4 to 32.7 | 226 to 296 |

NH is the inner hash of UMAC: add a key to each word, multiply the words in pairs, and add the products. The first guess was that a dozen
64-bit multiplications a packet would hide behind the walk, which waits for each record's length. They didn't: the time followed the number
of instructions. The chosen hash draws its keys from the packet's index, time and lengths. It then needs no last step for each packet, and
the sums stay in vector registers. A packet is padded to 128 bytes, so that headers of mixed lengths take no branch.

Later changes, each timed in turn with the one before in one process. Figures are the median ns a packet for the walk and the hash.

| Change | Before | After |
| --- | ---: | ---: |
| Batches of 64 packets, not 256 | 14.1 | 13.6 |
| No call inside the loop, so the sums stay in registers (with the batches of 64) | 16.1 | 15.3 |
| Each packet's last block is worked out beforehand, with conditional expressions. The compiler stopped vectorising | 14.1 | 21.2 |
| The same with masks | 14.2 | 13.3 |

In the last row's run 0.4.0 took 6.5, and the new walk without hashing any captured bytes took 8.6. Looking for mirror tunnels costs 0.8.

**Strength.** A changed word leaves one sum as it was only if its partner plus a 31-bit key is zero. The two sums have separate keys, so the
estimate for near-identical captures is 2^-62. That is an argument and no proof, since a packet's keys all come from two seeds.
`tests/capture/test_identity.py` flips every bit of three packets at three indexes. No half of a hash repeats, and no change cancels another.
The keys are public, as XXH3's were. One sum would cost less, but 2^-31 is too little.

**Converters.** The identity uses one number for raw IP (12, 14, 101) and one for PPP (9, 50), since a converter writes the one that it
prefers. ERF's binary fraction is rounded to nanoseconds before it is floored to microseconds, since it falls just short of most
microseconds. The tests run `editcap` on each of these.

## What it costs

`python bench/piece_cost.py --baseline PYTHON`, CPU ns a packet on one core, the best of seven runs and the worst. The first two files are from
`hypersum generate`, with 5.2 million packets. Pieces are 16 MiB.

| Capture | 0.4.0 | Whole | In pieces | Of that, until the carry |
| --- | ---: | ---: | ---: | ---: |
| Generated, zstd | 131 (176) | 135 (196) | 174 (237) | 146 (198) |
| Generated, uncompressed | 27 (50) | 32 (69) | 45 (73) | 21 (35) |
| pcap | 31 (43) | 33 (57) | 45 (61) | 23 (32) |
| pcapng | 26 (43) | 34 (69) | 42 (69) | 21 (36) |
| ERF | 29 (61) | 35 (64) | 47 (80) | 26 (47) |
| Linux cooked | 29 (59) | 38 (74) | 47 (94) | 27 (59) |
| IPv6 | 58 (106) | 62 (113) | 84 (186) | 26 (62) |
| Varied lengths and tags | 37 (73) | 48 (78) | 52 (96) | 33 (60) |
| Full-size packets | 179 (293) | 189 (284) | 282 (454) | 221 (375) |

The aim was to be no slower than 0.4.0, and that was missed by 2 to 11 ns a packet in the best runs. For the zstd file that is 3%, and 12% in
the worst runs. Earlier runs of the same file, before the last change above, were 7% and 31% apart at their best. XXH3 runs over records'
boundaries at about 55 GB/s, and a hash that must know where each packet ends didn't match it.

Pieces cost more because each has its own leaves, so repeats in different pieces aren't added yet, and because zstd's window is handed over.
A piece is walked to its end before any key is sorted, with at most 64 MiB of keys waiting, so that the next piece can start.

## What may follow the last record

| Case | Options | Choice |
| --- | --- | --- |
| Zeros to the end | Keep the record in which they begin, or drop it | Drop it. Kept, it can have an invented address, and it differs from the sound copy's packet, so both would count. The price is one sound packet when its own last bytes are zeros. A pcapng block is kept if its second length is intact |
| Zeros at a piece's end | Hold back every last record, or only the zeros | Only the zeros, as a number in the carry. A record that needs them waits for the next byte that isn't zero, so every cut agrees |
| A footer that begins with the packet's second, or a length that has swallowed the next header | Refuse both, as before, or look further | Refuse if a whole plausible header stands there, or if the next record's time is a day earlier or a year later |
| A capture appended to a cut one | Search every packet for a file header, or only at such a jump in time | Only at a jump. A sender can put a file header in a packet, and must not get a tap's file refused that way |

Trying every cut for the last case found one that causes no jump: the new file's 24-byte header exactly fills the cut record, and gave the
address 212.195.178.161. No address is read from such a header now, and that packet counts as `truncated`. A cut record that is exactly
filled by a header and whole records is [told by their times](capture-faults.md#a-cut-record-that-another-capture-exactly-fills).

A first piece whose packets have no timestamp yet can't give them an hour. Carrying their keys would make the carry unbounded, so that file is
counted as one piece.
