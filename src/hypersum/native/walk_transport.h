/* What follows a packet's IP header. The file that includes this defines `Bytes` and `be16`. */
enum { ICMP = 1, TCP = 6, UDP = 17, DCCP = 33, FRAGMENT = 44, AH = 51, ICMP6 = 58, SCTP = 132, UDP_LITE = 136 };

static inline int is_extension(int next) { return !next || next == 43 || next == 60 || next == 139 || next == 140; }

/* For each protocol: whether it starts with ports, and which of its bytes says that a packet opens or accepts.
 * `open` and `accept` are one more than that byte's bits under `mask`, so 0 is never. */
static const struct { uint8_t has_ports, place, mask, open, accept, padding[3]; } PROTOCOLS[256] = {
    [TCP] = {1, 13, 0x12, 1 + 0x02, 1 + 0x12}, [ICMP] = {0, 0, 0xff, 1 + 8, 1 + 0}, [ICMP6] = {0, 0, 0xff, 1 + 128, 1 + 129},
    [UDP] = {1}, [SCTP] = {1}, [DCCP] = {1}, [UDP_LITE] = {1}};

/* `ports` has the protocol, the source port and the destination port in 17 bits each. Each is one more, or 0 for none. */
typedef struct { uint64_t ports, opens, accepts; } Transport;

/* Read the `shown` bytes of a protocol. `ports` has its first four, and `sign` the one at its `place`, if it shows those.
 * Protocols come in no order, so this doesn't branch on them. */
static inline __attribute__((always_inline)) Transport opened_by(int protocol, int64_t shown, uint64_t ports, int sign) {
    uint64_t has_ports = -(uint64_t)(PROTOCOLS[protocol].has_ports & (shown >= 4));
    sign = (1 + (sign & PROTOCOLS[protocol].mask)) | (shown <= PROTOCOLS[protocol].place) << 8;
    ports = (ports >> 16 << 17 | (ports & 0xffff)) + (1 << 17 | 1);
    return (Transport){(uint64_t)(protocol + 1) << 34 | (ports & has_ports), sign == PROTOCOLS[protocol].open, sign == PROTOCOLS[protocol].accept};
}

static Transport transport(Bytes ip, int64_t left) {
    int v6 = left >= 40 && ip[0] >> 4 == 6;
    if (left < 20) return (Transport){0};
    int next = ip[v6 ? 6 : 9], later_fragment = !v6 && be16(ip + 6) & 0x1fff;
    int64_t at = v6 ? 40 : 4 * (ip[0] & 15), stated = be16(ip + (v6 ? 4 : 2));
    if (stated && stated + 40 * v6 < left) left = stated + 40 * v6; /* The rest is padding. Offloads state 0. */
    while (!later_fragment && (next == AH || (v6 && (next == FRAGMENT || is_extension(next)))) && left - at >= 4) {
        Bytes header = ip + at;
        later_fragment = next == FRAGMENT && be16(header + 2) >> 3;
        at += next == FRAGMENT ? 8 : next == AH ? 4 * header[1] + 8 : 8 * header[1] + 8;
        next = header[0];
    }
    int64_t shown = later_fragment ? 0 : left - at, place = PROTOCOLS[next].place;
    return opened_by(next, shown, shown >= 4 ? (uint64_t)be16(ip + at) << 16 | be16(ip + at + 2) : 0, shown > place ? ip[at + place] : 0);
}

/* The same for an IPv4 header without options, from which 34 bytes may be read, however many are `left`. */
static inline __attribute__((always_inline)) Transport plain_transport(Bytes ip, int64_t left) {
    uint32_t ports, stated = be16(ip + 2) - 1; /* An offload's 0 becomes the greatest. */
    if (__builtin_expect(be16(ip + 6) & 0x1fff || ip[9] == AH, 0)) return transport(ip, left);
    memcpy(&ports, ip + 20, 4);
    return opened_by(ip[9], (stated < left ? stated + 1 : left) - 20, __builtin_bswap32(ports), ip[20 + PROTOCOLS[ip[9]].place]);
}
