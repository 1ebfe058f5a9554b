# Telling a cut capture from a damaged one, and what fuzzing found

A killed `tcpdump` leaves a file that ends inside a record, and its whole records must count. A damaged file must be refused. The two can
look alike: a length that points past the end of the file may be either. Getting it wrong drops packets under a harmless label.

## pcap has no checksum

The first reader refused only absurd lengths: over 16 MiB, or 256 bytes more than the wire length. To see what that missed, one bit of
one length was flipped in the little-endian public captures, and the packet count compared with the true one.

| Checks | Flips | Refused | Passed as cut short | Passed silently, with a wrong count |
| --- | ---: | ---: | ---: | ---: |
| Absurd lengths, and a whole record at the end of a "cut" tail | 2,216 | 2,161 | 50 | 4 |
| Also: no wire length over 16 MiB, and no timestamp where the frame should have ended | 4,400 | 4,387 | 8 | 5 |

The guess had been that a reader which loses its place meets an absurd length at once. It doesn't when a length is 4 too long. Each later
wire length is then read as the captured length, the two are usually equal, and the chain runs on to the end of the file with every
timestamp and address wrong. The second row's checks cost two comparisons.

Refusing every record that is longer than its wire length would be simpler, and would catch more. It wasn't chosen, because one
careless writer would then lose a tap all its files. For the same reason a record may exceed the header's snap length, and the fraction
of a timestamp may be a second or more: it is ignored, so it never moves a packet to another hour.

The other direction was checked too. The public captures were cut at 51,778 places. The only refusals were of files left with nothing but
untimed packets, and of ERF files cut inside their first record, which can't be recognised. 2,184 overwrites of 32 bytes across a record
header were all refused.

Sixteen zeros are a valid pcap record: an empty packet in 1970. A power cut leaves blocks of them, so they are refused by name.

## Tags

A small limit on tag depth looked natural. But anyone on the watched link could then send one frame with 100 VLAN tags and have the tap's
file refused. The limit is 4,096, more than fit in a jumbo frame, and the cost is linear in the frame anyway.

## Compression

- **zstd's bounded reader doesn't report a cut.** It returns no bytes, as at a clean end. The library's other interface knows where a frame
  ends but has no bound on its output, and 32 kB can expand to 1 GB. So the reader follows the block headers itself, in 30 lines.
- **It stops draining when its input runs out.** A killed compressor's file ends on a block boundary, and part of that block could stay in
  the decoder. One byte of filler, too little to start a block, drains it.
- **Zeros between members were skipped as padding,** which xz allows. A gzip member wiped to zeros then vanished, and if it ended between
  records nothing noticed. Now zeros may only follow the last member, or an xz stream.
- **ISA-L misreads a gzip header that arrives in two calls,** when it has several optional fields. A sound file was refused or not
  depending on how a socket split it. The first call now gets 72 KiB.

## Fuzzing

`python -m tests.capture.fuzz CPU_SECONDS SEED` builds the native module with AddressSanitizer and UndefinedBehaviorSanitizer. Each round
mutates a file of some format and compression, and demands:

- a count or a refusal, and no other exception;
- the same census from reads of 1 to 99 bytes, and from three threads if it is compressed;
- the same hours and fingerprints from the pcapng that `evidence.py` copies out of it.

The reader's own buffers are larger than any small file, so a sanitizer would never see it read past a record. Each round therefore also
calls the native loop 100 times on buffers of the exact size, half of them with a damaged frame at the very end. The mutations are blind,
with a dictionary of lengths and EtherTypes. They are not guided by coverage.

| Run | CPU | Rounds | Found |
| --- | --- | ---: | --- |
| First, seeds 11 to 13 | Two runs of 20 minutes, and one that stopped at its finding | Over 140,000 | The split gzip header, which a written test found too |
| After the fixes above, the same seeds | 60 minutes | 167,837, so 17 million native calls | Nothing |

Neither sanitizer ever reported. The faults that could have given wrong counts were all found by tests that knew the right answer, which
this fuzzer doesn't.

## A cut record that another capture exactly fills

If a restarted writer's header and first records exactly fill the record that was cut, the file is valid, and those records were lost without a word. The same bytes could be a packet that carries a capture.
But such a packet is later than the packets in it. So the file is refused if the inner records are at least 10 ms later than the outer one, and no later than the next.

Refusing on the inner header alone would let anybody on the link have a tap's files refused, with one packet. They now need 10 ms of silence on the link after it.
For the same reason a file's last record is never refused: nothing after it bounds the time. The walk looks inside a record only before such a pause, and at the end of a chunk.
On a busy machine, the walk of a capture with 17,000 packets a second was no slower. At 50 a second, where every record is searched, it went from about 10 to 25 ns for a packet of 54 bytes, and from 90 to 210 for one of 1,500.

## zstd with no checksum

`python -m experiments.zstd_damage LOG COUNT` flips one bit of a frame, and decodes it in five pieces, with `zstd -d`, and with the library's call for a whole frame.

| Window | Files | Wrong bytes from all three | Refused by all three | Passed in pieces, and refused by `zstd -d` | Refused in pieces, and passed by `zstd -d` |
| --- | --- | --- | --- | --- | --- |
| 1 KiB | 3,000 | 2,595 | 373 | 24 | 5 |
| 16 KiB | 3,000 | 2,635 | 351 | 0 | 14 |
| 128 KiB | 2,000 | 1,694 | 299 | 0 | 7 |
| 512 KiB | 1,000 | 774 | 223 | 0 | 3 |

The format can't show most damage to any decoder, and decoders differ on up to 1% of it. Counting such frames in one pass would slow every sound file, and catch next to nothing more.
