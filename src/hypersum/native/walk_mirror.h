/* Find the packet that a mirror tunnel carries (journal/mirrors.md). No function reads at or past `end`. */

enum { IP_GRE = 47, VXLAN_PORT = 4789, GENEVE_PORT = 6081 };
enum { BRIDGED = 0x6558, ERSPAN_I_OR_II = 0x88be, ERSPAN_III = 0x22eb }; /* EtherTypes. The first is Ethernet itself. */

/* A tunnel's header: its size, and the EtherType of what follows. That is 0 if there is no such header. */
typedef struct { int64_t size; uint32_t type; } Tunnel;
#define NO_TUNNEL (Tunnel){0, 0}
#define CUT_TUNNEL (Tunnel){left, BRIDGED} /* Nothing follows, so the packet is truncated. */

static Tunnel udp_tunnel(Bytes p, int64_t left) {
    if (left < 12) return NO_TUNNEL;
    if (be16(p + 2) == VXLAN_PORT && p[8] & 8) return (Tunnel){16, BRIDGED};
    if (be16(p + 2) == GENEVE_PORT && !(p[8] >> 6)) return (Tunnel){16 + 4 * (p[8] & 63), be16(p + 10)};
    return NO_TUNNEL;
}

static Tunnel gre_tunnel(Bytes p, int64_t left) {
    if (left < 4 || p[0] & 0x40 || p[1] & 7) return NO_TUNNEL; /* It has source routes, or is PPTP's. */
    int64_t size = 4 + 4 * __builtin_popcount(p[0] & 0xb0);   /* A checksum, a key and a sequence number */
    uint32_t type = be16(p + 2);
    if (type != ERSPAN_I_OR_II && type != ERSPAN_III) return (Tunnel){size, type};
    if (type == ERSPAN_I_OR_II && !(p[0] & 0x10)) return (Tunnel){size, BRIDGED}; /* Type I adds no header. */
    if (left < size + 12) return CUT_TUNNEL;
    if (p[size] >> 4 == 1) return (Tunnel){size + 8, BRIDGED};
    int frame_type = p[size + 10] >> 2 & 31; /* Ethernet is 0, and IP is 2. */
    if (p[size] >> 4 != 2 || frame_type & ~2) return (Tunnel){size, type}; /* An unknown kind of frame */
    return (Tunnel){size + 12 + 8 * (p[size + 11] & 1), frame_type ? 0x0800 : BRIDGED};
}

/* If the IP packet at `header` carries another in a tunnel, make that one `found`, and return how many bytes
 * lie between the two's beginnings. Otherwise return 0. Only a first fragment shows what it carries. */
static int64_t open_mirror(Found *found, Bytes header, Bytes end, int64_t lost) {
    const int v6 = found->outcome == SRC6;
    int64_t left = end - header, at = v6 ? 40 : 4 * (header[0] & 15);
    int next = header[v6 ? 6 : 9];
    if (!v6 && be16(header + 6) & 0x1fff) return 0;
    while (v6 && (next == FRAGMENT || is_extension(next))) {
        if (left - at < 4 || (next == FRAGMENT && be16(header + at + 2) >> 3)) return 0;
        int64_t size = next == FRAGMENT ? 8 : 8 * header[at + 1] + 8;
        next = header[at], at += size;
    }
    if (at > left || (next != UDP && next != IP_GRE)) return 0;
    Tunnel tunnel = (next == UDP ? udp_tunnel : gre_tunnel)(header + at, left - at);
    if (tunnel.type <= 1500) return 0; /* No EtherType, as in a keepalive */
    at += tunnel.size;
    Guess guess = {lost, 0};
    Found inner = left - at < (tunnel.type == BRIDGED ? 14 : 1) ? unaddressed(TRUNCATED, 0)
                  : tunnel.type == BRIDGED ? tagged(be16(header + at + 12), header + at + 14, end, guess)
                                           : tagged(tunnel.type, header + at, end, guess);
    if (inner.outcome == TOO_MANY_TAGS) return 0; /* The setting must not decide whether a file is refused. */
    *found = inner;
    return at;
}
