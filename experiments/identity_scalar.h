/* The first hash for a capture's identity, which lost to native/walk_identity.h (journal/identity.md).
 * The walk added `hash_packet` of each packet to one 128-bit sum. It needs walk_frame.h.
 *
 * The hash is UMAC's NH on 64-bit words, and then a permutation, without which the sum would be linear.
 * Its keys are public: it tells apart captures that differ by accident, and is no signature. */
typedef unsigned __int128 Wide;

#define NO_TIME UINT64_MAX
#define BLOCK 2048 /* Bytes of a packet that have keys of their own. */

static uint64_t nh_keys[BLOCK / 8 + 4];

__attribute__((constructor)) static void make_nh_keys(void) { /* SplitMix64 */
    for (uint64_t i = 0; i < BLOCK / 8 + 4; i++) {
        uint64_t z = (i + 1) * 0x9e3779b97f4a7c15;
        z = (z ^ z >> 30) * 0xbf58476d1ce4e5b9, z = (z ^ z >> 27) * 0x94d049bb133111eb;
        nh_keys[i] = z ^ z >> 31;
    }
}

INLINE uint64_t le64(Bytes p) { return __builtin_bswap64(be64(p)); }
INLINE Wide nh(uint64_t a, uint64_t b, const uint64_t *keys) { return (Wide)(a + keys[0]) * (b + keys[1]); }

INLINE Wide nh32(Bytes p, const uint64_t *keys) {
    return nh(le64(p), le64(p + 8), keys) + nh(le64(p + 16), le64(p + 24), keys + 2);
}

INLINE uint64_t fold(uint64_t word, uint64_t factor) {
    Wide product = (Wide)word * factor;
    return (uint64_t)product ^ (uint64_t)(product >> 64);
}

INLINE Wide permute(Wide value) { /* Three Feistel rounds */
    uint64_t low = value, high = value >> 64;
    high ^= fold(low, 0x9e3779b97f4a7c15), low ^= fold(high, 0xbf58476d1ce4e5b9), high ^= fold(low, 0x94d049bb133111eb);
    return (Wide)high << 64 | low;
}

/* `wire` and `captured` are below 2^32. The last 32 bytes may overlap those before, which the length makes safe. */
INLINE Wide hash_packet(uint64_t index, uint64_t link, uint64_t time_us, uint64_t wire, Bytes p, uint64_t captured) {
    Wide sum = nh(time_us, wire << 32 | captured, nh_keys) + nh(index, link, nh_keys + 2);
    const uint64_t *keys = nh_keys + 4;
    if (!OFTEN(captured >= 32)) {
        uint8_t padded[32] = {0};
        memcpy(padded, p, captured);
        return permute(sum + nh32(padded, keys));
    }
    Bytes last = p + captured - 32;
    for (; !OFTEN(last - p < BLOCK - 32); p += BLOCK - 32, sum = permute(sum))
        for (int i = 0; i < BLOCK - 32; i += 32) sum += nh32(p + i, keys + i / 8);
    for (; p < last; p += 32, keys += 4) sum += nh32(p, keys);
    return permute(sum + nh32(last, keys));
}
