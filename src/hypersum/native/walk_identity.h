/* A capture's identity: two sums, modulo 2^64, of hashes of each packet and its index (journal/identity.md).
 * Identities are stored, so any change to their value needs a new capture.census.IDENTITY_VERSION.
 *
 * Each is UMAC's NH of the captured bytes, with keys that are drawn from the packet's other fields. It tells apart
 * captures that differ by accident, and is no signature. tests/capture/test_identity.py has it in plain Python. */
#ifdef __x86_64__
#include <immintrin.h>
#endif

#define NO_TIME UINT64_MAX
#define BATCH 64 /* Packets wait in batches, so that the walk and the hash are each a short loop. */
#define BLOCK 128 /* A packet is padded with zeros to whole blocks. Most headers need one, so no branch is missed. */

typedef struct {
    uint64_t place[BATCH], time_us[BATCH], lengths[BATCH]; /* Link << 48 | index; wire << 32 | captured */
    uintptr_t frame[BATCH], end;                           /* All before `end` may be read. */
    uint8_t tail[2 * BLOCK];                               /* The block before `end`, and room to read on. */
    uint64_t sums[2];
} Batch;

INLINE uint64_t mix(uint64_t z) { /* SplitMix64's permutation */
    z += 0x9e3779b97f4a7c15;
    z = (z ^ z >> 30) * 0xbf58476d1ce4e5b9, z = (z ^ z >> 27) * 0x94d049bb133111eb;
    return z ^ z >> 31;
}

static uint32_t factors[BLOCK / 4]; /* From a word's key to that of the next block's. Each has the longest period. */
static uint8_t masks[2 * BLOCK];

__attribute__((constructor)) static void fill_tables(void) {
    for (int i = 0; i < BLOCK / 4; i++) factors[i] = mix(i) << 3 | 5;
    memset(masks, 0xff, BLOCK);
}

#define ADD_BLOCK(WIDTH, MULTIPLY, words) /* `words` is the block's vector number `v`. */                            \
    for (int v = 0; v < BLOCK / WIDTH; v++)                                                                          \
        for (int h = 0; h < 2; h++) {                                                                                \
            Lanes keyed = (Lanes)((words) + (keys[h][v] *= ((const Words *)factors)[v]));                            \
            sums[h] += (Lanes)MULTIPLY(keyed, keyed >> 32);                                                          \
        }

/* Defines a function that adds a batch's first `count` packets to its sums, with vectors of `WIDTH` bytes.
 * `MULTIPLY` gives the 64-bit products of the low halves of two vectors' lanes. */
#define DEFINE_HASH(name, WIDTH, MULTIPLY)                                                                           \
    static void name(Batch *batch, int64_t count) {                                                                  \
        typedef uint32_t Words __attribute__((vector_size(WIDTH), aligned(1), may_alias));                           \
        typedef uint64_t Lanes __attribute__((vector_size(WIDTH)));                                                  \
        const uint64_t end = batch->end, to_tail = (uintptr_t)batch->tail + BLOCK - end;                             \
        uint32_t seeds[2][BATCH];                                                                                    \
        uint64_t firsts = 0, seconds = 0, before[BATCH], lasts[BATCH], cuts[BATCH];                                  \
        for (int64_t i = 0; i < count; i++) { /* The compiler takes several packets at once here. */                 \
            uint64_t first = mix(mix(batch->place[i]) ^ batch->time_us[i]), second = mix(first ^ batch->lengths[i]); \
            uint64_t size = (uint32_t)batch->lengths[i], some = size != 0, seed = (second | 0x100000001) & -some;    \
            firsts += first, seconds += second, seeds[0][i] = seed, seeds[1][i] = seed >> 32;                        \
            before[i] = (size - some) & -BLOCK, cuts[i] = BLOCK - (size - before[i]);                                \
            uint64_t left = end - batch->frame[i] - before[i];                                                       \
            lasts[i] = end - left + (to_tail & -(uint64_t)(left < BLOCK));                                           \
        }                                                                                                            \
        Lanes sums[2] = {{firsts}, {seconds}};                                                                       \
        for (int64_t i = 0; i < count; i++) {                                                                        \
            Words keys[2][BLOCK / WIDTH];                                                                            \
            for (int v = 0; v < BLOCK / WIDTH; v++)                                                                  \
                keys[0][v] = (Words){0} + seeds[0][i], keys[1][v] = (Words){0} + seeds[1][i];                        \
            for (uint64_t at = 0; !OFTEN(at == before[i]); at += BLOCK)                                              \
                ADD_BLOCK(WIDTH, MULTIPLY, ((const Words *)(batch->frame[i] + at))[v])                               \
            ADD_BLOCK(WIDTH, MULTIPLY, ((const Words *)lasts[i])[v] & ((const Words *)(masks + cuts[i]))[v])         \
        }                                                                                                            \
        const Lanes ends[2] = {sums[0], sums[1]}; /* Indexing `sums` would keep them out of registers. */            \
        for (int v = 0; v < WIDTH / 8; v++) batch->sums[0] += ends[0][v], batch->sums[1] += ends[1][v];              \
    }

#ifdef __x86_64__
#define TIMES_128(a, b) _mm_mul_epu32((__m128i)(a), (__m128i)(b))
#define TIMES_256(a, b) _mm256_mul_epu32((__m256i)(a), (__m256i)(b))
#define TIMES_512(a, b) _mm512_mul_epu32((__m512i)(a), (__m512i)(b))
__attribute__((target("avx2"))) DEFINE_HASH(hash_256, 32, TIMES_256)
__attribute__((target("avx512f,avx512dq,avx512vl"))) DEFINE_HASH(hash_512, 64, TIMES_512)
extern int vector_bits __attribute__((visibility("hidden")));
#define hash_batch (vector_bits == 512 ? hash_512 : vector_bits == 256 ? hash_256 : hash_128)
#else
_Static_assert(__BYTE_ORDER__ == __ORDER_LITTLE_ENDIAN__, "identities are defined on little-endian words");
#define TIMES_128(a, b) (((a) & UINT32_MAX) * (b))
#define hash_batch hash_128
#endif
DEFINE_HASH(hash_128, 16, TIMES_128)

INLINE void start_batch(Batch *batch, Bytes data, Bytes end) {
    int64_t size = end - data < BLOCK ? end - data : BLOCK;
    if (size) memcpy(batch->tail + BLOCK - size, end - size, size);
    batch->end = (uintptr_t)end, batch->sums[0] = batch->sums[1] = 0;
}

/* Put a packet in a batch that has `count`, and return how many it has then. */
INLINE int64_t identify(Batch *batch, int64_t count, uint64_t place, uint64_t time_us, uint64_t lengths, Bytes frame) {
    batch->place[count] = place, batch->time_us[count] = time_us;
    batch->lengths[count] = lengths, batch->frame[count] = (uintptr_t)frame;
    return OFTEN(count + 1 < BATCH) ? count + 1 : (hash_batch(batch, BATCH), 0);
}
