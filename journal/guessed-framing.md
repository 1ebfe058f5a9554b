# Confirming an IP header where the framing is a guess

MPLS doesn't name its payload, and Linux may leave four bytes of a VLAN tag between a cooked header and IP. Reading the first digit as IP's version
took MACs and tags for headers, and made up addresses.

| Way | Why not |
| --- | --- |
| Demand a right IPv4 checksum | IPv6 has none, anonymisers leave it wrong, and one random frame in 65,536 has it |
| Demand a length that fits the frame | Tap aggregators slice packets, and a MAC's zeros fit any short frame |
| Learn each label's payload from earlier packets | A packet's key would depend on the packets before it, and that state would have to cross pieces |
| **Two of three signs, and the better of two readings** | Chosen. [Captures](../docs/captures.md) lists the signs |

Our first rule still made up IPv6 addresses for 15 of 30,000 pseudowire frames without IP, whose MACs were random and rich in zeros. So an IPv6 header needs all three signs
where an EtherType also stands in its place, and now none is made up. It remains a test by evidence: a frame can be built to pass it.

The walk's CPU nanoseconds for a packet, median of 11 alternated runs on a busy machine:

| | Generated traffic | Ethernet | VLAN | Cooked | MPLS | Pseudowire |
| --- | --- | --- | --- | --- | --- | --- |
| Before | 18.8 | 14.9 | 15.1 | 30.6 | 33.2 | 34.2 |
| After | 18.8 | 15.3 | 15.1 | 28.4 | 36.9 | 58.5 |

Plain Ethernet and VLAN take a loop of their own, which didn't change.

## The rule in release 0.7.0

Two kinds of framing have to be guessed. MPLS doesn't name its payload, and under a Linux cooked header the rest of a VLAN tag may stand before the payload, also behind an outer tag.
There a header counts only if it shows two of three signs, and otherwise the packet is unaddressed. Of two readings that both do, the one with more signs wins.
An IPv6 header on MPLS needs all three if it could also be read as an Ethernet frame. Labels 0 and 2 name IP outright.

| Header | Signs |
| --- | --- |
| IPv4 | Its length fits the frame's; its checksum is right; it has no options |
| IPv6 | Its length fits the frame's; its next header, after any options, is an assigned one; both addresses are of kinds in use. A length that fits to the byte is two signs by itself. A right transport checksum, or a UDP length that agrees, stands in for a third |
