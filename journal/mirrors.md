# A mirror is counted inside one header, by its operator's word

## The problem

A cloud or ERSPAN mirror gave a matrix of one link, between its tunnel's two ends. The only advice was to end the tunnel in the kernel, which is no help with captures that exist.

## Options

Only the chosen ones were built.

| Question | Option | Verdict |
| --- | --- | --- |
| When to open a tunnel | Whenever most packets are in one | A guess. A data centre's real VXLAN looks the same, and an append can't know its file's share |
| | The operator names the header | One collector may get ERSPAN II and III, or VXLAN and Geneve |
| | The operator says that it is a mirror | Chosen |
| Who applies it | The sender, by rewriting its files | The copy is another capture, so both would count, and `curl` couldn't |
| | The walk, told by the upload's ticket and then by the carry | Chosen. The census records it, and each later reading follows that |
| Identity, marks and doubts | By the inner packet | A file that is sent again after a change would count again |
| | By the record | Chosen. So the counting rule's number stays |
| A packet outside the tunnel | Unaddressed | A mistaken `--mirror` would blank a tap's day |
| | Itself | Chosen |
| Fragments | Reassembled | It needs state across pieces, files and writers, and a day's total would no longer be its records |
| | The first is the mirrored packet, and the others are the tunnel's | Chosen. Each mirrored packet counts once in its link |
| Bytes | The record's | A frame of 64 bytes would count as 114 |
| | What follows the tunnel's header | Chosen. A mirror then gives the answers of a capture on the link |
| A change in mid-day | `rebuild` applies the new setting | Captures expire, and a rebuild's use is to confirm its receipts |
| | It holds from the next upload or append | Chosen. A compaction joins only appends of one setting |
| A file that comes again with the other setting, when the cluster lacks its bytes | Count it again in the old way | It needs a second pass in the intake, for a case that takes a loss and a change together |
| | Refuse, and name the setting | Chosen. The tap keeps the file |

## Juniper, pktap and enc

Earlier releases refused a packet of these link types, so no stored count changes. They did pass over filler on such an interface of a pcapng file. Today's test for a packet that poses as filler would refuse that file, so it isn't applied to them.
Link type 149 is for private use, and counts as pktap only where the header is one.

## Checks

tshark read the tunnel, Juniper and pktap samples of the tcpdump and Zeek repositories, with reassembly off. Of 102 files, 82 gave the same links. The others:

| Files | Difference |
| --- | --- |
| 8 of BIG TCP | Their UDP length is 0, and tshark stops there. The inner packet is counted here |
| 7 of Juniper's ATM and other cards, and 1 with a damaged pktap header | They are still refused |
| 4 of WCCP, Aruba and Cisco's metadata | tshark reads those payloads of GRE. They are unaddressed here |

No public capture of Juniper's Ethernet with sound packets, or of enc, was at hand. Those were checked against tshark on generated files.

A mirror takes the walk's general loop. Counting two million made-up TCP packets with the table took 99 to 104 ns each inside VXLAN or ERSPAN III, and 67 without the setting, in three runs of each. No faster loop was tried.

## Changed tests

| Test | Change |
| --- | --- |
| `fuzz.py`, `read_in_pieces` | New link types shifted its random files, and one became the single byte `S`, which begins a skippable zstd frame. It expected that file to give the same result when compressed again, which is rightly refused. Such a file's pieces are now compared with one pass over the same bytes. The seed is unchanged |
