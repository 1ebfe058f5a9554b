/* Other ways to add and count one-word keys. None checks for overflow, which flatters them. */
#include <stddef.h>
#include <stdint.h>

typedef uint64_t u64;
#define HASH(key, bits) ((key) * 0x9E3779B97F4A7C15u >> (64 - (bits)))

/* One pass with a tree of losers. Each of the 32 runs starts at `at`, and ends with an all-ones key. */
size_t add_many_way(const u64 *keys, const u64 *counts, u64 *at, u64 *out, u64 *out_counts) {
    u64 losers[32], loser_keys[32], winners[64], n = 0, before = -1;
    for (int i = 0; i < 32; i++) winners[32 + i] = i;
    for (int i = 31; i; i--) {
        int right = keys[at[winners[2 * i + 1]]] < keys[at[winners[2 * i]]];
        winners[i] = winners[2 * i + right], losers[i] = winners[2 * i + !right];
        loser_keys[i] = keys[at[losers[i]]];
    }
    for (u64 run = winners[1], key = keys[at[run]], sum = 0; key != UINT64_MAX;) {
        n += key != before;
        sum = (sum & -(u64)(key == before)) + counts[at[run]];
        out[n - 1] = before = key, out_counts[n - 1] = sum;
        key = keys[++at[run]];
        for (u64 i = (32 + run) / 2; i; i /= 2) {
            u64 swap = -(u64)(loser_keys[i] < key), keys_differ = (loser_keys[i] ^ key) & swap;
            u64 runs_differ = (losers[i] ^ run) & swap;
            loser_keys[i] ^= keys_differ, key ^= keys_differ, losers[i] ^= runs_differ, run ^= runs_differ;
        }
    }
    return n;
}

/* Add into an open-addressed table of (key, count), which the caller then sorts. */
size_t add_to_table(const u64 *keys, const u64 *counts, size_t size, u64 *table, size_t bits) {
    for (size_t i = 0; i < size; i++) {
        if (i + 16 < size) __builtin_prefetch(table + 2 * HASH(keys[i + 16], bits));
        size_t slot = HASH(keys[i], bits);
        while (table[2 * slot + 1] && table[2 * slot] != keys[i]) slot = (slot + 1) % ((size_t)1 << bits);
        table[2 * slot] = keys[i], table[2 * slot + 1] += counts[i];
    }
    return 0;
}

#define TWO_WAY(name, Count)                                                                                   \
    size_t name(u64 *a, Count *a_counts, size_t a_size, u64 *b, Count *b_counts, size_t b_size, u64 *out,      \
                Count *counts) {                                                                               \
        size_t i = 0, j = 0, n = 0;                                                                            \
        for (; i < a_size && j < b_size; n++) {                                                                \
            u64 from_a = -(u64)(a[i] <= b[j]), from_b = -(u64)(b[j] <= a[i]);                                  \
            out[n] = (a[i] & from_a) | (b[j] & from_b);                                                        \
            counts[n] = (a_counts[i] & from_a) + (b_counts[j] & from_b);                                       \
            i -= from_a, j -= from_b;                                                                          \
        }                                                                                                      \
        for (; i < a_size; n++, i++) out[n] = a[i], counts[n] = a_counts[i];                                   \
        for (; j < b_size; n++, j++) out[n] = b[j], counts[n] = b_counts[j];                                   \
        return n;                                                                                              \
    }
TWO_WAY(add_two_64, u64)
TWO_WAY(add_two_32, uint32_t)

/* Keep repeats of frequent keys out of the sort. A key keeps its slot once it has come twice. */
size_t hold_repeats(const u64 *keys, size_t size, u64 *out, u64 *table, size_t bits) {
    size_t n = 0;
    for (size_t i = 0; i < size; i++) {
        u64 key = keys[i], *slot = table + 2 * HASH(key, bits), held = slot[1], hit = slot[0] == key;
        out[n] = key, slot[0] ^= (slot[0] ^ key) & -(u64)!held, slot[1] = held + hit;
        n += !hit;
    }
    return n;
}

size_t return_repeats(const u64 *keys, u64 *counts, size_t size, const u64 *table, size_t bits) {
    for (size_t i = 0; i < size; i++) {
        const u64 *slot = table + 2 * HASH(keys[i], bits);
        counts[i] += slot[1] & -(u64)(slot[0] == keys[i]);
    }
    return 0;
}
