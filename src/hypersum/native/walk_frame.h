/* Find a frame's outermost IP header. No function reads at or past `end`. */
#include <stdint.h>
#include <string.h>

/* These numbers are matrix.keys.Section and matrix.keys.Reason. The last two outcomes stop the walk. */
enum { UNADDRESSED, SRC4, SRC6, UNKNOWN_LINK, TOO_MANY_TAGS };
enum { TRUNCATED, ETHERTYPE, LLC, PPP, FAMILY, IP_VERSION, MPLS };
enum { LINK_ETHERNET = 1, LINK_PPP = 9, LINK_RAW = 101, LINK_ERF = 197 };
#define MAX_TAGS 4096 /* More than fit in a jumbo frame, so no sender can get a tap's file refused. */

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
INLINE int leads_to_ip(uint32_t type) { return is_ip(type) || is_vlan(type) || type == 0x8847 || type == 0x8864; }

#define BARE_PPP 0x10000 /* Stands in for an EtherType where a PPP header comes first. */

/* `p` is just past the EtherType `type`. Each turn peels one tag. */
INLINE Found peel(uint32_t type, Bytes p, Bytes end) {
    for (int tags = 0; tags <= MAX_TAGS; tags++) {
        int size; /* Of this tag, whose last two bytes are the next EtherType. */
        if (OFTEN(is_ip(type))) return ip(p, end);
        if (OFTEN(type == 0x8100) || is_vlan(type)) size = 4;
        else if (type == 0x8926) size = 6;                   /* VN-Tag */
        else if (type == 0x893f || type == 0x8909) size = 8; /* 802.1BR, Cisco metadata */
        else if (type == 0x88e7) size = 18;                  /* 802.1ah: a service tag, then Ethernet */
        else if (OFTEN(type == 0x8847) || type == 0x8848) {
            for (; end - p >= 4 && !(p[2] & 1); p += 4) /* Down to the bottom of the label stack. */
                if (++tags > MAX_TAGS) return (Found){TOO_MANY_TAGS, 0, 0};
            NEED(4);
            p += 4;
            NEED(1);
            if (p[0] >> 4 == 4 || p[0] >> 4 == 6) return ip(p, end);
            /* MPLS doesn't name its payload. Try an Ethernet pseudowire with a control word, then without. */
            if (p[0] >> 4 == 0 && end - p >= 18 && leads_to_ip(be16(p + 16))) size = 18;
            else if (end - p >= 14 && leads_to_ip(be16(p + 12))) size = 14;
            else return unaddressed(MPLS, 0);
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
static Found tagged(uint32_t type, Bytes p, Bytes end) { return peel(type, p, end); }

/* Linux puts small numbers of its own in a cooked header's protocol field. Only 4 means LLC. */
INLINE Found cooked(uint32_t type, Bytes p, Bytes end) {
    return type > 1500 || type == 4 ? tagged(type, p, end) : unaddressed(ETHERTYPE, type);
}

INLINE Found find_addresses(int64_t link, Bytes p, Bytes end) {
    if (link == LINK_ETHERNET) {
        NEED(14);
        return is_ip(be16(p + 12)) ? ip(p + 14, end) : peel(be16(p + 12), p + 14, end);
    }
    switch (link) {
    case 12: case 14: case LINK_RAW: case 228: case 229:
        return ip(p, end);
    case 113: /* Linux SLL */
        NEED(16);
        return cooked(be16(p + 14), p + 16, end);
    case 276: /* Linux SLL2 */
        NEED(20);
        return cooked(be16(p), p + 20, end);
    case 0: case 108: { /* NULL and LOOP: an address family, in either byte order */
        NEED(4);
        uint32_t family = load32(p, !be16(p));
        int known = family == 2 || family == 10 || family == 23 || family == 24 || family == 28 || family == 30;
        return known ? ip(p + 4, end) : unaddressed(FAMILY, family);
    }
    case LINK_PPP: case 50: case 104: /* Serial links. The first byte tells Cisco HDLC from PPP. */
        NEED(4);
        return (p[0] & 0x7f) == 0x0f ? tagged(be16(p + 2), p + 4, end) : tagged(BARE_PPP, p, end);
    case 51: /* PPPoE without its Ethernet header */
        return tagged(0x8864, p, end);
    }
    return (Found){UNKNOWN_LINK, 0, 0};
}
