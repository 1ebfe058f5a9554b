/* Find a frame's outermost IP header. No function reads at or past `end`. */
#include <stdint.h>
#include <string.h>

/* These numbers are matrix.keys.Section and matrix.keys.Reason. The last two outcomes stop the walk. */
enum { UNADDRESSED, SRC4, SRC6, UNKNOWN_LINK, TOO_MANY_TAGS };
enum { TRUNCATED, ETHERTYPE, LLC, PPP, FAMILY, IP_VERSION, MPLS, LINK = 8 };
enum { LINK_ETHERNET = 1, LINK_PPP = 9, LINK_RAW = 101, LINK_PPI = 192, LINK_ERF = 197 };
enum { LINK_ENC = 109, LINK_OLD_PKTAP = 149, LINK_JUNIPER = 178, LINK_PKTAP = 258 };
#define MAX_TAGS 4096 /* More than fit in a jumbo frame, so no sender can get a tap's file refused. */
#define MAX_GUESSES 4 /* Pseudowires inside each other. Each doubles the work. */
#define MAX_TRAILER 48 /* What may follow an IP packet: padding, a checksum, a tap's timestamp. */

typedef const uint8_t *Bytes;
typedef struct { int outcome; uint64_t reason; Bytes addresses; } Found;

#define INLINE static inline __attribute__((always_inline))
#define OFTEN(test) __builtin_expect(test, 1)
#define NEED(size) if (!OFTEN(end - p >= (size))) return unaddressed(TRUNCATED, 0)

INLINE uint32_t be16(Bytes p) {
    uint16_t word;
    memcpy(&word, p, 2);
    return __BYTE_ORDER__ == __ORDER_BIG_ENDIAN__ ? word : __builtin_bswap16(word);
}

INLINE uint32_t load32(Bytes p, int big) {
    uint32_t word;
    memcpy(&word, p, 4);
    return big == (__BYTE_ORDER__ == __ORDER_BIG_ENDIAN__) ? word : __builtin_bswap32(word);
}

INLINE uint64_t be64(Bytes p) {
    uint64_t word;
    memcpy(&word, p, 8);
    return __BYTE_ORDER__ == __ORDER_BIG_ENDIAN__ ? word : __builtin_bswap64(word);
}

INLINE Found unaddressed(uint64_t reason, uint32_t detail) { return (Found){UNADDRESSED, reason << 32 | detail, 0}; }

/* The header's own version decides, whichever of the two the link layer announced. */
INLINE Found ip(Bytes p, Bytes end) {
    NEED(1);
    if (p[0] >= 0x45 && p[0] <= 0x4f) { /* A header length below 5 words leaves no room for addresses. */
        NEED(20);
        return (Found){SRC4, 0, p + 12};
    }
    if (p[0] >> 4 != 6) return unaddressed(IP_VERSION, p[0] >> 4);
    NEED(40);
    return (Found){SRC6, 0, p + 8};
}

INLINE int is_ip(uint32_t type) { return (type == 0x0800) | (type == 0x86dd); }
INLINE int is_vlan(uint32_t type) { return type == 0x8100 || type == 0x88a8 || type == 0x9100 || type == 0x9200; }

/* Where the framing is a guess, the header must confirm it. `lost` bytes of the frame weren't captured. */
typedef struct { int64_t lost, depth; } Guess;

static Found tagged(uint32_t type, Bytes p, Bytes end, Guess guess);

/* An IP packet's length by its header. A TCP segment that a card is yet to cut up may state none. */
INLINE int64_t stated_length(Bytes header, Bytes end, Guess guess) {
    int v4 = header[0] >> 4 == 4;
    int64_t field = be16(header + (v4 ? 2 : 4)), room = end - header + guess.lost;
    return !field && header[v4 ? 9 : 6] == 6 && room > 1280 ? room : field + (v4 ? 0 : 40);
}

INLINE int length_fits(Bytes header, Bytes end, Guess guess) {
    int64_t spare = end - header - stated_length(header, end, guess); /* A record may hold more than its wire length. */
    return (uint64_t)(spare + guess.lost) <= MAX_TRAILER || (guess.lost < 0 && (uint64_t)spare <= MAX_TRAILER);
}

/* Whether an IPv6 address is global, local or multicast, or is for SRv6 or NAT64, or is `::` or holds an IPv4 one. */
INLINE int is_in_use(Bytes address) {
    return address[0] >> 5 == 1 || address[0] >= 0xfc || be16(address) == 0x5f00 || load32(address, 1) == 0x64ff9b
           || !(be64(address) | be16(address + 8));
}

/* Whether an IPv6 header names an assigned protocol that is in use. A MAC's zeros would name hop-by-hop options,
 * so options must be followed by such a protocol. */
static int has_usual_protocol(Bytes p, Bytes end) {
    static const uint8_t USUAL[] = {4, 6, 17, 33, 41, 43, 44, 46, 47, 50, 51, 58, 59, 88, 89, 97, 103, 108, 112, 115,
                                    132, 135, 136, 137, 139, 143};
    int next = p[6];
    if (next == 59 || (next == 6 && !be16(p + 4))) return 1; /* No payload, or a segment of no stated length */
    if (be16(p + 4) < 8) return 0;
    for (int64_t at = 40; next == 0 || next == 60; next = p[at], at += 8 + 8 * p[at + 1]) {
        if (end - p < at + 2) return 0;
        if (at > 40 && next == 0) return 0; /* Hop-by-hop options come first. */
    }
    return memchr(USUAL, next, sizeof USUAL) != NULL;
}

INLINE uint64_t sum16(Bytes p, int64_t size) {
    uint64_t sum = size & 1 ? p[size - 1] << 8 : 0;
    for (int64_t at = 0; at + 1 < size; at += 2) sum += be16(p + at);
    return sum;
}

/* Whether the TCP, UDP or ICMP after an IPv6 header has a right checksum, or is UDP of the same length. */
static int transport_agrees(Bytes p, Bytes end) {
    int64_t size = be16(p + 4);
    if (size < 8 || (p[6] != 6 && p[6] != 17 && p[6] != 58)) return 0;
    if (p[6] == 17 && end - p >= 46 && be16(p + 44) == size) return 1;
    return end - p >= 40 + size && (sum16(p + 8, 32 + size) + size + p[6]) % 0xffff == 0;
}

/* How many of three signs show that a header is real, or 0 unless two do. Any one may be missing, since
 * taps slice packets, anonymisers leave checksums wrong, and senders forge addresses. */
static int signs(Found found, Bytes end, Guess guess) {
    int count = 0;
    if (found.outcome == SRC4) {
        Bytes p = found.addresses - 12;
        uint64_t size = 4 * (p[0] & 15), sum = end - p >= (int64_t)size ? sum16(p, size) : 0;
        /* As the start of a MAC, 0x45 would be a multicast one that nothing uses. */
        count = length_fits(p, end, guess) + (p[0] == 0x45) + (sum && sum % 0xffff == 0);
    } else if (found.outcome == SRC6) {
        Bytes p = found.addresses - 8;
        count = length_fits(p, end, guess) + has_usual_protocol(p, end) + (is_in_use(p + 8) && is_in_use(p + 24));
        if (count == 2 && transport_agrees(p, end)) return 3;
        if (count == 1 && 40 + be16(p + 4) == end - p + (guess.lost > 0 ? guess.lost : 0)) return 2; /* It fits to the byte. */
    }
    return count < 2 ? 0 : count;
}

/* The better confirmed of two readings. The first has an EtherType on its side, so it wins a tie. */
static Found confirmed(Found first, Found second, Found neither, Bytes end, Guess guess) {
    int first_signs = signs(first, end, guess), second_signs = signs(second, end, guess);
    return second_signs > first_signs ? second : first_signs ? first : neither;
}

INLINE int is_ethertype(uint32_t type) { return is_ip(type) || is_vlan(type) || type == 0x0806 || type >> 9 == 0x44; }

/* Every sign that a header which starts as this one does could show. */
INLINE int is_certain(Found found, Bytes end, Guess guess) { return signs(found, end, guess) == 2 + (found.outcome == SRC6); }

/* MPLS doesn't name its payload: IP, or an Ethernet pseudowire with or without a control word. */
static Found mpls_payload(Bytes p, Bytes end, Guess guess) {
    Found neither = unaddressed(MPLS, 0), bare = neither, other = neither;
    int deeper = guess.depth++ < MAX_GUESSES, framed = end - p >= 14 && is_ethertype(be16(p + 12));
    if (framed && deeper) bare = tagged(be16(p + 12), p + 14, end, guess);
    if (p[0] >> 4 == 0 && end - p >= 18 && deeper) other = tagged(be16(p + 16), p + 18, end, guess);
    if (p[0] >> 4 == 4 || p[0] >> 4 == 6) {
        other = ip(p, end);
        if (other.outcome == UNADDRESSED && other.reason >> 32 == TRUNCATED) neither = other;
        /* A frame that holds no IP has no header to outweigh the signs that its MACs show by chance. */
        if (other.outcome != UNADDRESSED && framed && p[0] != 0x45 && !is_certain(other, end, guess)) other = neither;
    }
    return confirmed(bare, other, neither, end, guess);
}

#define BARE_PPP 0x10000 /* Stands in for an EtherType where a PPP header comes first. */

/* `p` is just past the EtherType `type`. Each turn peels one tag. */
INLINE Found peel(uint32_t type, Bytes p, Bytes end, Guess guess) {
    for (int tags = 0; tags <= MAX_TAGS; tags++) {
        int size; /* Of this tag, whose last two bytes are the next EtherType. */
        if (OFTEN(is_ip(type))) return ip(p, end);
        if (OFTEN(type == 0x8100) || is_vlan(type)) size = 4;
        else if (type == 0x8926 || type == 0x892f) size = 6;                   /* VN-Tag, HSR */
        else if (type == 0x893f || type == 0x8909 || type == 0x8988) size = 8; /* 802.1BR, Cisco metadata, ttag */
        else if (type == 0x88e7) size = 18; /* 802.1ah: a service tag, then Ethernet */
        else if (type == 0x8903) size = 16; /* FabricPath, likewise */
        else if (OFTEN(type == 0x8847) || type == 0x8848) {
            for (; end - p >= 4 && !(p[2] & 1); p += 4) /* Down to the bottom of the label stack. */
                if (++tags > MAX_TAGS) return (Found){TOO_MANY_TAGS, 0, 0};
            NEED(4);
            p += 4;
            NEED(1);
            uint32_t label = load32(p - 4, 1) >> 12; /* Two labels do name their payload. */
            if (!OFTEN(label > 2) && label != 1 && p[0] >> 4 == 4 + label) return ip(p, end);
            int usual = end - p >= 20 && p[0] == 0x45 && length_fits(p, end, guess) && !is_ethertype(be16(p + 12));
            return OFTEN(usual) ? ip(p, end) : mpls_payload(p, end, guess);
        } else if (type == 0xd28b) { /* Arista's timestamp, of 64 or 48 bits */
            NEED(4);
            if (be16(p) != 1 || (p[3] >> 4 != 1 && p[3] >> 4 != 2)) return unaddressed(ETHERTYPE, type);
            size = p[3] >> 4 == 1 ? 14 : 12;
        } else if (type == 0x88e5) { /* MACsec, unless it is of a later version or has changed the text */
            NEED(1);
            if (p[0] & 0x8c) return unaddressed(ETHERTYPE, type);
            size = p[0] & 0x20 ? 16 : 8;
        } else if (type == 0x894f) { /* NSH names IPv4, IPv6, Ethernet, NSH and MPLS by 1 to 5. */
            NEED(4);
            int next = p[3];
            size = 4 * (p[1] & 63);
            if (p[0] >> 6 || size < 8 || next < 1 || next > 5) return unaddressed(ETHERTYPE, type);
            NEED(size);
            p += size, size = 14;
            if (next != 3) {
                type = next < 3 ? 0x0800 : next == 4 ? 0x894f : 0x8847;
                continue;
            }
        } else if (type == 0x8864 || type == BARE_PPP) {
            size = type == BARE_PPP ? 0 : 6; /* PPPoE's session header */
            NEED(size + 2);
            p += size + (be16(p + size) == 0xff03 ? 2 : 0);
            NEED(2);
            uint32_t protocol = p[0] & 1 ? p[0] : be16(p); /* An odd first byte is a compressed field. */
            p += p[0] & 1 ? 1 : 2;
            if (protocol == 0x21 || protocol == 0x57) return ip(p, end);
            if (protocol != 0x281 && protocol != 0x283) return unaddressed(PPP, protocol);
            type = 0x8847;
            continue;
        } else if (type <= 1500 || type == 0x8870) { /* An 802.3 length, or jumbo LLC */
            NEED(3);
            if (!memcmp(p, "\x06\x06\x03", 3)) return ip(p + 3, end);
            if (memcmp(p, "\xaa\xaa\x03", 3)) return unaddressed(LLC, 0);
            NEED(8);
            if (be16(p + 3) || (p[5] && p[5] != 0xf8)) return unaddressed(LLC, 0); /* A vendor's own SNAP */
            size = 8;
        } else return unaddressed(ETHERTYPE, type);
        NEED(size);
        p += size;
        type = be16(p - 2);
    }
    return (Found){TOO_MANY_TAGS, 0, 0};
}

/* Only Ethernet is worth a copy of that loop. */
static Found tagged(uint32_t type, Bytes p, Bytes end, Guess guess) { return peel(type, p, end, guess); }

/* Whether `p` could be the last four bytes of a VLAN tag, and any more tags, that lead to the EtherType `type`. */
INLINE int leads_to(uint32_t type, Bytes p, Bytes end) {
    while (end - p >= 4 && is_vlan(be16(p + 2))) p += 4;
    return end - p >= 4 && be16(p + 2) == type;
}

/* Linux puts small numbers of its own in a cooked header's protocol field. Only 4 means LLC.
 * Some kernels name the payload there, and yet leave a VLAN tag's last four bytes in front of it.
 * libpcap may then put an outer tag back, in front of both. */
INLINE Found cooked(uint32_t type, Bytes p, Bytes end, Guess guess) {
    if (type <= 1500) return type == 4 ? tagged(type, p, end, guess) : unaddressed(ETHERTYPE, type);
    for (int tags = 0; is_vlan(type); type = be16(p + 2), p += 4) {
        if (++tags > MAX_TAGS) return (Found){TOO_MANY_TAGS, 0, 0};
        NEED(4);
    }
    if (is_ip(type)) {
        NEED(4);
        if (OFTEN(!is_ip(be16(p + 2)) && !is_vlan(be16(p + 2)))) return ip(p, end);
    } else if (!leads_to(type, p, end)) return tagged(type, p, end, guess);
    Found inner = tagged(be16(p + 2), p + 4, end, guess);
    Found neither = inner.outcome == UNADDRESSED ? inner : unaddressed(ETHERTYPE, 0x8100);
    return confirmed(inner, tagged(type, p, end, guess), neither, end, guess);
}

INLINE Found of_family(uint32_t family, Bytes p, Bytes end) {
    int known = family == 2 || family == 10 || family == 23 || family == 24 || family == 28 || family == 30;
    return known ? ip(p, end) : unaddressed(FAMILY, family);
}

/* A Linux firewall's log: attributes in the writer's byte order, which the first one's small type shows. */
static Found nflog(Bytes p, Bytes end) {
    NEED(8);
    uint32_t family = p[0], big = !p[6];
    for (p += 4;;) {
        NEED(4);
        uint32_t fields = load32(p, big), size = big ? fields >> 16 : fields & 0xffff, type = big ? p[3] : p[2];
        if (size < 4) return unaddressed(TRUNCATED, 0);
        if (type == 9) return of_family(family, p + 4, end - p > size ? p + size : end);
        NEED((size + 3) & ~3);
        if (type == 1 && size >= 6 && is_ip(be16(p + 4))) family = 2; /* A bridge's rules see IP too. */
        p += (size + 3) & ~3;
    }
}

INLINE Found on_link(int64_t link, Bytes p, Bytes end, Guess guess) {
    if (link == LINK_PPI) { /* A header of stated length, which names the real link type */
        NEED(8);
        int size = p[2] | p[3] << 8;
        if (p[0] || size < 8) return unaddressed(LINK, link);
        NEED(size);
        link = load32(p + 4, 0), p += size;
    }
    if (link == LINK_ETHERNET) {
        NEED(14);
        return is_ip(be16(p + 12)) ? ip(p + 14, end) : peel(be16(p + 12), p + 14, end, guess);
    }
    switch (link) {
    case 12: case 14: case LINK_RAW: case 228: case 229:
        return ip(p, end);
    case 113: /* Linux SLL */
        NEED(16);
        return cooked(be16(p + 14), p + 16, end, guess);
    case 276: /* Linux SLL2 */
        NEED(20);
        return cooked(be16(p), p + 20, end, guess);
    case 0: case 108: /* NULL and LOOP: an address family, in either byte order */
        NEED(4);
        return of_family(load32(p, !be16(p)), p + 4, end);
    case 117: /* A BSD firewall's log: a header of stated length, padded to whole words */
        NEED(4);
        if (p[0] < 4) return unaddressed(LINK, link);
        NEED((p[0] + 3) & ~3);
        return of_family(p[1], p + ((p[0] + 3) & ~3), end);
    case 239:
        return nflog(p, end);
    case 274: /* Ethernet after its preamble. Other delimiters than these start the rest of a preempted frame. */
        for (int i = 0; i < 7 && p < end && p[0] == 0x55; i++) p++;
        NEED(15);
        if (!memchr("\xd5\xe6\x4c\x7f\xb3", p[0], 5)) return unaddressed(LINK, link);
        return tagged(be16(p + 13), p + 15, end, guess);
    case LINK_PPP: case 50: case 104: /* Serial links. The first byte tells Cisco HDLC from PPP. */
        NEED(4);
        return (p[0] & 0x7f) == 0x0f ? tagged(be16(p + 2), p + 4, end, guess) : tagged(BARE_PPP, p, end, guess);
    case 51: /* PPPoE without its Ethernet header */
        return tagged(0x8864, p, end, guess);
    }
    return (Found){UNKNOWN_LINK, 0, 0};
}

/* A Juniper router's magic and flags, any extensions, and then Ethernet or a number that stands for it. */
static Found juniper(Bytes p, Bytes end, Guess guess) {
    NEED(6);
    if (memcmp(p, "MGC", 3)) return unaddressed(LINK, LINK_JUNIPER);
    int has_ethernet = !(p[3] & 2), size = p[3] & 0x80 ? 6 + be16(p + 4) : 4;
    NEED(size + (has_ethernet ? 14 : 4));
    p += size;
    if (has_ethernet) return tagged(be16(p + 12), p + 14, end, guess);
    uint32_t protocol = load32(p, !be16(p));
    if (protocol == 4 || protocol == 5 || protocol == 8) return tagged(0x8847, p + 4, end, guess);
    return protocol == 2 || protocol == 3 || protocol == 6 || protocol == 7 ? ip(p + 4, end) : unaddressed(FAMILY, protocol);
}

/* Releases before 0.10.0 refused a packet of these link types. */
INLINE int is_later_link(int64_t link) { return link == LINK_ENC || link == LINK_OLD_PKTAP || link == LINK_JUNIPER || link == LINK_PKTAP; }

static Found on_later_link(int64_t link, Bytes p, Bytes end, Guess guess) {
    if (link == LINK_JUNIPER) return juniper(p, end, guess);
    if (link == LINK_ENC) { /* An IPsec interface of BSD: an address family in either byte order, an SPI and flags */
        NEED(12);
        return of_family(load32(p, !be16(p)), p + 12, end);
    }
    /* macOS: the header's length, 1 for a packet, and the real link type. Its older number is anybody's to use. */
    NEED(12);
    int is_packet = load32(p, 0) >= 108 && load32(p, 0) < 4096 && load32(p + 4, 0) == 1;
    if (!is_packet) return link == LINK_OLD_PKTAP ? (Found){UNKNOWN_LINK, 0, 0} : unaddressed(LINK, link);
    NEED(load32(p, 0));
    return on_link(load32(p + 8, 0), p + load32(p, 0), end, guess);
}

/* `wire` is the frame's length before it was cut to the snap length. */
INLINE Found find_addresses(int64_t link, Bytes p, Bytes end, int64_t wire) {
    Guess guess = {wire - (end - p), 0};
    return link != LINK_ETHERNET && is_later_link(link) ? on_later_link(link, p, end, guess) : on_link(link, p, end, guess);
}
