/* What follows a packet's IP header. The file that includes this defines `Bytes` and `be16`. */
enum { TCP = 6, UDP = 17, DCCP = 33, FRAGMENT = 44, AH = 51, SCTP = 132, UDP_LITE = 136 };

static inline int is_extension(int next) { return !next || next == 43 || next == 60 || next == 139 || next == 140; }

/* The protocol, the source port and the destination port in 17 bits each. Each is one more, or 0 for none. */
static inline uint64_t transport(Bytes ip, int64_t left) {
    int v6 = left >= 40 && ip[0] >> 4 == 6;
    if (left < 20) return 0;
    int next = ip[v6 ? 6 : 9], later_fragment = !v6 && be16(ip + 6) & 0x1fff;
    int64_t at = v6 ? 40 : 4 * (ip[0] & 15), stated = be16(ip + (v6 ? 4 : 2));
    if (stated && stated + 40 * v6 < left) left = stated + 40 * v6; /* The rest is padding. Offloads state 0. */
    while (!later_fragment && (next == AH || (v6 && (next == FRAGMENT || is_extension(next)))) && left - at >= 4) {
        Bytes header = ip + at;
        later_fragment = next == FRAGMENT && be16(header + 2) >> 3;
        at += next == FRAGMENT ? 8 : next == AH ? 4 * header[1] + 8 : 8 * header[1] + 8;
        next = header[0];
    }
    int has_ports = next == TCP || next == UDP || next == SCTP || next == DCCP || next == UDP_LITE;
    uint64_t ports = has_ports && !later_fragment && left - at >= 4 ? (be16(ip + at) + 1ull) << 17 | (be16(ip + at + 2) + 1) : 0;
    return (uint64_t)(next + 1) << 34 | ports;
}

/* The protocol and the lower port, as matrix/services.py numbers them. */
static inline uint64_t service(Bytes ip, int64_t left) {
    uint64_t word = transport(ip, left), from = word >> 17 & 0x1ffff, to = word & 0x1ffff;
    return word >> 34 << 17 | (from < to ? from : to);
}
