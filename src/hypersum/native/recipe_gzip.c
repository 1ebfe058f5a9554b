/* Make recipes of deflate blocks (RFC 1951). The input is anybody's, so every size in it is checked.
 * A member's final block is left to the library, and so is any that isn't plainly sound. Positions count bits. */
#include "recipe.h"

enum { STORED, FIXED, DYNAMIC };      /* Kinds of block */
enum { OF_HEADER, OF_TEXT, OF_OFFSET }; /* The three codes. The second has literals, lengths of matches, and the end. */
enum { LONGEST = 15, MOST_SYMBOLS = 288, HEADER_SYMBOLS = 19, TEXT_BITS = 12, OFFSET_BITS = 9, HEADER_BITS = 7 };
enum { SPARE_BYTES = 32 }; /* No step reads further than this, so one test of the position does for a whole step. */

/* An entry is its code's length, 256 times the extra bits that follow, at most one flag, and 65,536 times its value. */
enum { LITERAL = 1 << 15, END = 1 << 14, LONG = 1 << 13, INVALID = 1 << 12 };

/* Short codes are looked up by the next bits. The others are found by counting through `sorted`. */
typedef struct { uint32_t quick[1 << TEXT_BITS], sorted[MOST_SYMBOLS]; int counts[LONGEST + 1]; } Code;

typedef struct {
    Bytes data;
    int64_t at, end;
    Code text, offsets;
    uint8_t literals[PART_BYTES];
} Reader;

/* The 57 bits or more from `at` on. */
INLINE uint64_t bits_at(Bytes data, int64_t at) { return load(data + (at >> 3)) >> (at & 7); }

static uint32_t entry_of(int kind, uint32_t symbol) {
    if (kind == OF_OFFSET) {
        uint32_t extra = symbol < 4 ? 0 : symbol / 2 - 1;
        return symbol >= 30 ? INVALID : (1 + (symbol < 4 ? symbol : (2 + symbol % 2) << extra)) << 16 | extra << 8;
    }
    if (symbol <= 256) return symbol < 256 ? symbol << 16 | LITERAL : END;
    uint32_t rank = symbol - 257, extra = rank < 8 ? 0 : rank / 4 - 1;
    return rank > 28 ? INVALID : rank == 28 ? 258 << 16 : (3 + (rank < 8 ? rank : (4 + rank % 4) << extra)) << 16 | extra << 8;
}

INLINE uint32_t reversed(uint32_t code, int length) {
    code = __builtin_bswap16(code);
    code = (code & 0xf0f0) >> 4 | (code & 0x0f0f) << 4, code = (code & 0xcccc) >> 2 | (code & 0x3333) << 2;
    return ((code & 0xaaaa) >> 1 | (code & 0x5555) << 1) >> (16 - length);
}

/* Returns 0 unless the lengths give a complete code, in which any bits stand for exactly one symbol. */
static int make_code(Code *code, int kind, int quick_bits, const uint8_t *lengths, int symbols) {
    uint32_t firsts[LONGEST + 2] = {0}, places[LONGEST + 2] = {0};
    memset(code->counts, 0, sizeof code->counts);
    for (int i = 0; i < symbols; i++) code->counts[lengths[i]]++;
    for (int n = 1; n <= LONGEST; n++) firsts[n + 1] = (firsts[n] + code->counts[n]) << 1, places[n + 1] = places[n] + code->counts[n];
    if (firsts[LONGEST + 1] != 2 << LONGEST) return 0;
    for (int i = 0; i < symbols; i++) {
        int n = lengths[i];
        if (!n) continue;
        uint32_t entry = code->sorted[places[n]++] = entry_of(kind, i) | n;
        for (uint32_t at = low_bits(reversed(firsts[n]++, n), quick_bits); at < 1u << quick_bits; at += 1 << n)
            code->quick[at] = n > quick_bits ? LONG : entry;
    }
    return 1;
}

INLINE uint32_t long_entry(const Code *code, uint64_t word) {
    const uint32_t *entries = code->sorted;
    int rank = word & 1;
    for (const int *count = code->counts + 1; rank >= *count; entries += *count++) rank = 2 * (rank - *count) + (word >>= 1) % 2;
    return entries[rank];
}

static int read_codes(Reader *r) {
    static const uint8_t ORDER[HEADER_SYMBOLS] = {16, 17, 18, 0, 8, 7, 9, 6, 10, 5, 11, 4, 12, 3, 13, 2, 14, 1, 15};
    uint64_t word = bits_at(r->data, r->at);
    int texts = 257 + (word & 31), offsets = 1 + (word >> 5 & 31), given = 4 + (word >> 10 & 15);
    uint8_t lengths[286 + 30] = {0};
    word = bits_at(r->data, r->at + 14), r->at += 14 + 3 * given;
    for (int i = 0; i < given; i++) lengths[ORDER[i]] = word >> 3 * i & 7;
    if (texts > 286 || offsets > 30 || !make_code(&r->text, OF_HEADER, HEADER_BITS, lengths, HEADER_SYMBOLS)) return 0;
    for (int count = 0; count < texts + offsets;) {
        if (r->at >= r->end) return 0;
        uint32_t entry = r->text.quick[low_bits(word = bits_at(r->data, r->at), HEADER_BITS)];
        int symbol = entry >> 16, extra = symbol < 16 ? 0 : symbol == 18 ? 7 : symbol - 14;
        int times = symbol < 16 ? 1 : (symbol == 18 ? 11 : 3) + low_bits(word >> (entry & 15), extra);
        if ((symbol == 16 && !count) || count + times > texts + offsets) return 0;
        memset(lengths + count, symbol < 16 ? symbol : symbol == 16 ? lengths[count - 1] : 0, times);
        count += times, r->at += (entry & 15) + extra;
    }
    return lengths[256] && make_code(&r->offsets, OF_OFFSET, OFFSET_BITS, lengths + texts, offsets)
           && make_code(&r->text, OF_TEXT, TEXT_BITS, lengths, texts);
}

static int fix_codes(Reader *r) {
    static const uint8_t TEXT[MOST_SYMBOLS] = {[0 ... 143] = 8, [144 ... 255] = 9, [256 ... 279] = 7, [280 ... 287] = 8};
    static const uint8_t OFFSETS[32] = {[0 ... 31] = 5};
    return make_code(&r->offsets, OF_OFFSET, OFFSET_BITS, OFFSETS, 32) && make_code(&r->text, OF_TEXT, TEXT_BITS, TEXT, MOST_SYMBOLS);
}

static void end_part(Part *part, int sequences, Bytes literals, int literal_count, int matched) {
    *part = (Part){sequences, literal_count, literal_count + matched};
    memcpy(literals_of(part), literals, literal_count);
}

/* Fill a part with a block's symbols. It has ENDED if the block has. */
CLONED static int read_symbols(Reader *r, Part *part) {
    enum { A_WORD = 4, MOST_A_STEP = A_WORD + 258 }; /* So many short codes surely lie in one load. */
    const Bytes data = r->data;
    const int64_t end = r->end;
    uint64_t *sequence = sequences_of(part);
    int64_t at = r->at, count = 0, run_start = 0, matched = 0;
    int status = GOES_ON;
    while (count + matched <= PART_BYTES - MOST_A_STEP) {
        if (RARELY(at >= end)) return DECLINED;
        uint64_t word = bits_at(data, at);
        uint32_t entry;
#pragma GCC unroll 4
        for (int i = 0; i < A_WORD; i++) {
            if (!((entry = r->text.quick[low_bits(word, TEXT_BITS)]) & LITERAL)) goto other;
            r->literals[count++] = entry >> 16, word >>= entry & 63, at += (uint8_t)entry;
        }
        continue;
    other:
        word = bits_at(data, at);
        if (RARELY(entry & (LONG | END | INVALID))) {
            if (entry & LONG) entry = long_entry(&r->text, word);
            if (entry & INVALID) return DECLINED;
            if (entry & END) { at += (uint8_t)entry, status = ENDED; break; }
            if (entry & LITERAL) { at += (uint8_t)entry, r->literals[count++] = entry >> 16; continue; }
        }
        uint64_t extra = (uint8_t)(entry >> 8), match = (entry >> 16) + low_bits(word >>= entry & 63, extra);
        at += (uint8_t)entry + extra;
        entry = r->offsets.quick[low_bits(word >>= extra, OFFSET_BITS)];
        if (RARELY(entry & (LONG | INVALID)) && (entry = long_entry(&r->offsets, word)) & INVALID) return DECLINED;
        extra = (uint8_t)(entry >> 8), at += (uint8_t)entry + extra;
        *sequence++ = sequence_of(count - run_start, match, (entry >> 16) + low_bits(word >> (entry & 63), extra));
        run_start = count, matched += match;
    }
    end_part(part, sequence - sequences_of(part), r->literals, count, matched);
    return r->at = at, status;
}

static int read_stored(Reader *r, Part *part) {
    int64_t start = (r->at + 7) / 8 + 4;
    uint32_t sizes = load(r->data + start - 4), size = sizes & 0xffff;
    if ((size ^ sizes >> 16) != 0xffff || (r->at = 8 * (start + size)) > r->end) return DECLINED;
    return end_part(part, 0, r->data + start, size, 0), ENDED;
}

/* Write the parts of the next block. Returns their bytes, or 0 if the block is declined or lacks input or room. */
static int64_t read_block(Reader *r, uint8_t *out, int64_t room) {
    int kind = bits_at(r->data, r->at) >> 1 & 3, status = GOES_ON;
    int64_t used = 0;
    r->at += 3;
    if (!(kind == STORED || (kind == FIXED && fix_codes(r)) || (kind == DYNAMIC && read_codes(r)))) return 0;
    for (; status == GOES_ON; used += bytes_of((Part *)(out + used))) {
        if (room - used < LARGEST_PART) return 0;
        if ((status = (kind == STORED ? read_stored : read_symbols)(r, (Part *)(out + used))) == DECLINED) return 0;
    }
    return used;
}

static Reader *new_reader(Py_buffer *data) {
    Reader *r = malloc(sizeof(Reader));
    if (r) r->data = data->buf, r->end = 8 * (data->len - SPARE_BYTES);
    return r;
}

static PyObject *gzip_recipe(PyObject *module, PyObject *args) {
    Py_buffer data, recipe;
    Py_ssize_t at, limit, used = 0, size = 1;
    if (!PyArg_ParseTuple(args, "y*nw*n", &data, &at, &recipe, &limit)) return NULL;
    int status = DECLINED;
    Py_BEGIN_ALLOW_THREADS
    Reader *r = at < 0 || (uintptr_t)recipe.buf % 8 ? NULL : new_reader(&data);
    while (r && size && status != ENDED && used < limit && (r->at = at) < r->end) {
        if (bits_at(r->data, at) & 1) status = ENDED;
        else if ((size = read_block(r, (uint8_t *)recipe.buf + used, recipe.len - used))) status = GOES_ON, used += size, at = r->at;
    }
    free(r);
    Py_END_ALLOW_THREADS
    PyBuffer_Release(&data), PyBuffer_Release(&recipe);
    return Py_BuildValue("inn", status, at, used);
}

/* The first position from `at` to `end` where a block with codes of its own seems to start, or -1. */
CLONED static int64_t guess(Reader *r, int64_t at, int64_t end) {
    uint8_t weights[512]; /* How much of the header's code three lengths fill, in 128ths */
    for (int i = 0; i < 512; i++) weights[i] = (128 >> (i & 7) & 127) + (128 >> (i >> 3 & 7) & 127) + (128 >> (i >> 6) & 127);
    for (end = Py_MIN(end, r->end - 64); at < end; at += 48) {
        uint64_t word = bits_at(r->data, at);
        for (uint64_t starts = low_bits(~word & ~word >> 1 & word >> 2, 48); starts; starts &= starts - 1) {
            int64_t start = at + __builtin_ctzll(starts), filled = 0;
            uint64_t lengths = low_bits(bits_at(r->data, start + 17), 3 * (4 + (bits_at(r->data, start) >> 13 & 15)));
            for (int i = 0; i < 7; i++) filled += weights[lengths >> 9 * i & 511];
            if (RARELY(filled == 128) && (r->at = start + 3, read_codes(r))) return start;
        }
    }
    return -1;
}

static PyObject *gzip_guess(PyObject *module, PyObject *args) {
    Py_buffer data;
    Py_ssize_t at, end;
    if (!PyArg_ParseTuple(args, "y*nn", &data, &at, &end)) return NULL;
    Py_BEGIN_ALLOW_THREADS
    Reader *r = at < 0 ? NULL : new_reader(&data);
    at = r ? guess(r, at, end) : -1;
    free(r);
    Py_END_ALLOW_THREADS
    PyBuffer_Release(&data);
    return PyLong_FromSsize_t(at);
}

PyMethodDef recipe_gzip_methods[] = {
    {"gzip_recipe", gzip_recipe, METH_VARARGS, NULL}, {"gzip_guess", gzip_guess, METH_VARARGS, NULL}, {NULL}};
