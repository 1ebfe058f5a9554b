/* Make recipes of zstd blocks (RFC 8878, section 3.1.1). The input is anybody's, so every size in it is checked.
 * Whatever isn't plainly sound is declined, and the library then judges it. */
#include "recipe.h"
#include "recipe_zstd_codes.h"

enum { HEAD_BYTES = 3 };
enum { RAW, RUN, COMPRESSED, TREELESS };             /* Kinds of block, and of literals */
enum { PREDEFINED, ONE_CODE, DESCRIBED, REPEATED };  /* Modes of a sequence table */
enum { LENGTHS, OFFSETS, MATCHES, LITERALS, TABLES }; /* The first three are the sequence tables, in their order. */

/* Offset codes from 28 on are beyond any window that is allowed. Without extra bits they fit in a sequence. */
static const struct { int most_codes, most_log, least; uint8_t extras[MOST_CODES]; Shares predefined; } ALPHABETS[3] = {
    [LENGTHS] = {36, 9, 0, {[16] = 1, 1, 1, 1, 2, 2, 3, 3, 4, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16},
                 {6, 36, {4, 3, [2 ... 12] = 2, 1, 1, 1, [16 ... 24] = 2, 3, 2, [27 ... 31] = 1, [32 ... 35] = -1}}},
    [OFFSETS] = {32, 8, 1, {0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16, 17, 18, 19, 20, 21, 22, 23, 24, 25, 26, 27},
                 {5, 29, {[0 ... 5] = 1, 2, 2, 2, [9 ... 23] = 1, [24 ... 28] = -1}}},
    [MATCHES] = {53, 9, 3, {[32] = 1, 1, 1, 1, 2, 2, 3, 3, 4, 4, 5, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16},
                 {6, 53, {1, 4, 3, [3 ... 8] = 2, [9 ... 45] = 1, [46 ... 52] = -1}}}};

/* A table as a block last defined it, or nothing if that is unknown. A sequence table's begins with its mode. */
typedef struct { int size; uint8_t bytes[128]; } Description;
typedef struct { Description of[TABLES]; } Tables;

/* Where a block's sections lie, counted from its header. */
typedef struct {
    int size, is_last, literals_kind, literals, streams, sequences;
    int literals_at, literals_end, sequences_at;
} Layout;

static int describe(Description *table, int skipped, Bytes p, int64_t size) {
    if (size > (int)sizeof table->bytes - skipped) return 0;
    return table->size = skipped + size, memcpy(table->bytes + skipped, p, size), 1;
}

/* The size of the block at `at`, with its header. It is 0 if that is no header. */
INLINE int block_size(Bytes data, int64_t size, int64_t at) {
    uint32_t head = low_bits(load_within(data, size, at), 24), kind = head >> 1 & 3;
    return kind > COMPRESSED || head >> 3 > PART_BYTES ? 0 : HEAD_BYTES + (kind == RUN ? 1 : head >> 3);
}

static int lay_out_literals(Layout *block, Tables *tables, Bytes p) {
    uint64_t fields = load_within(p, block->size, HEAD_BYTES);
    int kind = block->literals_kind = fields & 3, form = fields >> 2 & 3, size;
    if (kind < COMPRESSED) {
        int width = form & 1 ? 2 + form / 2 : 1;
        block->literals = low_bits(fields, 8 * width) >> (form & 1 ? 4 : 3);
        block->literals_at = HEAD_BYTES + width, size = kind == RUN ? 1 : block->literals;
    } else {
        int bits = form < 2 ? 10 : 6 + 4 * form;
        block->literals = low_bits(fields >> 4, bits), block->streams = form ? 4 : 1;
        block->literals_at = HEAD_BYTES + (4 + 2 * bits) / 8, size = low_bits(fields >> (4 + bits), bits);
    }
    if (block->literals > PART_BYTES || (block->literals_end = block->literals_at + size) >= block->size) return 0;
    if (kind != COMPRESSED) return 1;
    Bytes description = p + block->literals_at;
    block->literals_at += huffman_bytes(*description);
    return block->literals_at <= block->literals_end && describe(tables->of + LITERALS, 0, description, huffman_bytes(*description));
}

static int lay_out_sequences(Layout *block, Tables *tables, Bytes p) {
    int at = block->literals_end, first = p[at], more = low_bits(load_within(p, block->size, at + 1), 16);
    block->sequences = first < 128 ? first : first < 255 ? (first - 128) * 256 + more % 256 : 0x7f00 + more;
    at += first < 128 ? 1 : first < 255 ? 2 : 3;
    if (!block->sequences) return at == block->size;
    if (block->sequences > MOST_SEQUENCES || at >= block->size || p[at] & 3) return 0;
    for (int modes = p[at++], kind = LENGTHS; kind <= MATCHES; kind++) {
        int mode = modes >> (6 - 2 * kind) & 3, size = mode == ONE_CODE;
        Shares shares;
        if (mode == REPEATED) continue;
        if (mode == DESCRIBED && !(size = read_shares(&shares, p + at, block->size - at, ALPHABETS[kind].most_codes, ALPHABETS[kind].most_log)))
            return 0;
        if (at + size > block->size || !describe(tables->of + kind, 1, p + at, size)) return 0;
        tables->of[kind].bytes[0] = mode, at += size;
    }
    return block->sequences_at = at, 1;
}

/* Read the headers of a whole block of `size` bytes, and note the tables that it defines. */
static int lay_out(Layout *block, Tables *tables, Bytes p, int size) {
    int head = p[0] | p[1] << 8 | p[2] << 16, kind = head >> 1 & 3;
    *block = (Layout){size, head & 1, kind, head >> 3, .literals_at = HEAD_BYTES};
    return kind != COMPRESSED || (lay_out_literals(block, tables, p) && lay_out_sequences(block, tables, p));
}

static int has_its_tables(const Layout *block, const Tables *tables) {
    const Description *of = tables->of;
    return (!block->streams || of[LITERALS].size) && (!block->sequences || (of[LENGTHS].size && of[OFFSETS].size && of[MATCHES].size));
}

/* The literals of two blocks are decoded at a time. Each block has a slot, with its Huffman table, its streams, and a
 * copy of it that has the 8 bytes before it which `Bits` needs. Sequence tables are all in the first slot. */
typedef struct {
    Tables made_from[2];
    uint8_t *copies[2];
    Stream streams[2 * 4];
    Huffman huffman[2];
    State states[3][MOST_STATES];
    int logs[3];
} Workspace;

static int shares_of(Shares *shares, const Description *table, int kind) {
    int mode = table->bytes[0], code = table->bytes[1], most_codes = ALPHABETS[kind].most_codes;
    if (mode == PREDEFINED) return *shares = ALPHABETS[kind].predefined, 1;
    if (mode == DESCRIBED) return read_shares(shares, table->bytes + 1, table->size - 1, most_codes, ALPHABETS[kind].most_log);
    if (code >= most_codes) return 0;
    return *shares = (Shares){0, code + 1}, shares->of[code] = 1;
}

static int make_table(Workspace *work, int slot, int kind, const Description *table) {
    Description *made = work->made_from[slot].of + kind;
    Shares shares;
    if (made->size == table->size && !memcmp(made->bytes, table->bytes, table->size)) return 1;
    if (kind == LITERALS ? !make_huffman(work->huffman + slot, table->bytes) : !shares_of(&shares, table, kind)) return 0;
    if (kind != LITERALS)
        make_states(work->states[kind], &shares, ALPHABETS[kind].least, ALPHABETS[kind].extras), work->logs[kind] = shares.log;
    return *made = *table, 1;
}

/* Share the literals out among the block's streams, after the sizes of the first three. */
static int open_streams(Stream *streams, const Layout *block, Bytes copy, uint8_t *out) {
    Bytes p = copy + block->literals_at, end = copy + block->literals_end;
    int count = block->streams, share = (block->literals + count - 1) / count;
    if (count == 4 ? end - p < 10 || block->literals < 6 : !block->literals) return 0;
    uint64_t sizes = count == 4 ? load((p += 6) - 6) : 0;
    for (int64_t k = 0, size; k < count; k++, p += size, sizes >>= 16) {
        size = k + 1 == count ? end - p : (int64_t)low_bits(sizes, 16);
        if (size > end - p || !open_bits(&streams[k].bits, p, size)) return 0;
        streams[k].out = out + k * share, streams[k].end = out + Py_MIN((k + 1) * share, block->literals);
    }
    return 1;
}

/* The latest three offsets, the newest first, and then a zero. */
typedef uint32_t Recent __attribute__((vector_size(16)));
#ifdef __clang__
#define __builtin_shuffle __builtin_shufflevector
#endif

/* Coded offsets of 1 to 3 name a recent one, and which depends on whether there are literals. Others are 3 too high.
 * Branches would often be mispredicted here, and compilers make them even of conditional moves. */
INLINE uint64_t next_sequence(Recent *recent, uint64_t literals, uint64_t match, uint64_t coded) {
    static const struct { Recent order; uint32_t less; } CASES[5][2] = {
        [1] = {{{1, 0, 2, 3}, 1}, {{0, 1, 2, 3}, 1}}, [2] = {{{2, 0, 1, 3}, 2}, {{1, 0, 2, 3}, 2}},
        [3] = {{{0, 0, 1, 3}, 4}, {{2, 0, 1, 3}, 3}}, [4] = {{{3, 0, 1, 3}, 3}, {{3, 0, 1, 3}, 3}}};
    uint64_t kind = Py_MIN(coded, 4);
    *recent = __builtin_shuffle(*recent, CASES[kind][literals > 0].order) + (Recent){coded - CASES[kind][literals > 0].less};
    return sequence_of(literals, match, (*recent)[0]);
}

CLONED static int decode_sequences(State states[3][MOST_STATES], const int *logs, Bits bits, Part *part) {
    uint64_t at_l = take(&bits, logs[LENGTHS]), at_o = take(&bits, logs[OFFSETS]), at_m = take(&bits, logs[MATCHES]);
    Recent recent = {stand_in(0), stand_in(1), stand_in(2)};
    for (uint64_t *out = sequences_of(part), *last = out + part->sequences - 1; out <= last; out++) {
        /* Nearly always one load has all of a sequence's bits, and then nothing branches. A state is read as one word. */
        for (; out < last && bits.left >= 0; out++) {
            uint64_t l = load((Bytes)&states[LENGTHS][at_l]), o = load((Bytes)&states[OFFSETS][at_o]), m = load((Bytes)&states[MATCHES][at_m]);
            uint64_t sums = l + o + m, count = (uint8_t)(sums + (sums >> 8)), word = peek(bits.start, bits.left);
            if (RARELY(count > 57)) break;
            word = word << (count & 63) | word >> (-count & 63), bits.left -= count;
            at_o = ((uint32_t)o >> 16) + low_bits(word, (uint8_t)o), word >>= o & 63;
            at_m = ((uint32_t)m >> 16) + low_bits(word, (uint8_t)m), word >>= m & 63;
            at_l = ((uint32_t)l >> 16) + low_bits(word, (uint8_t)l), word >>= l & 63;
            l >>= 8, m >>= 8, o >>= 8;
            uint64_t literals = (l >> 24) + low_bits(word, (uint8_t)l), match = (m >> 24) + low_bits(word >>= l & 63, (uint8_t)m);
            *out = next_sequence(&recent, literals, match, (o >> 24) + low_bits(word >> (m & 63), (uint8_t)o));
        }
        State l = states[LENGTHS][at_l], o = states[OFFSETS][at_o], m = states[MATCHES][at_m];
        uint64_t offset = o.base + take(&bits, o.extra), match = m.base + take(&bits, m.extra);
        *out = next_sequence(&recent, l.base + take(&bits, l.extra), match, offset);
        if (out < last) at_l = l.next + take(&bits, l.bits), at_m = m.next + take(&bits, m.bits), at_o = o.next + take(&bits, o.bits);
    }
    for (int age = 0; age < 3; age++) part->recent[age] = recent[age];
    return !bits.left;
}

/* Returns 0 if the part uses more literals than it has, or is too large. */
CLONED static int add_up(Part *part) {
    uint64_t literals = 0, size = part->literals;
    for (uint64_t i = 0; i < part->sequences; i++) literals += literals_in(sequences_of(part)[i]), size += match_in(sequences_of(part)[i]);
    part->size = size;
    return literals <= part->literals && size <= PART_BYTES;
}

/* Begin a part with the block's sequences. Returns the block's copy, or NULL. */
static Bytes begin_part(Workspace *work, int slot, const Layout *block, const Tables *tables, Bytes p, Part *part) {
    free(work->copies[slot]);
    if (!(work->copies[slot] = malloc(8 + block->size))) return NULL;
    Bytes copy = memcpy((uint8_t *)memset(work->copies[slot], 0, 8) + 8, p, block->size);
    *part = (Part){block->sequences, block->literals, .recent = {stand_in(0), stand_in(1), stand_in(2)}};
    if (block->sequences) {
        Bits bits;
        for (int kind = LENGTHS; kind <= MATCHES; kind++)
            if (!make_table(work, 0, kind, tables->of + kind)) return NULL;
        if (!open_bits(&bits, copy + block->sequences_at, block->size - block->sequences_at)) return NULL;
        if (!decode_sequences(work->states, work->logs, bits, part)) return NULL;
    }
    if (!add_up(part)) return NULL;
    part->least_window = Py_MAX((int)part->size, block->size - HEAD_BYTES);
    return copy;
}

/* Write the part's literals, or leave them for `finish_streams`. */
static int begin_literals(Workspace *work, int slot, const Layout *block, const Tables *tables, Bytes copy, Part *part) {
    if (block->literals_kind == RAW) return memcpy(literals_of(part), copy + block->literals_at, block->literals), 1;
    if (block->literals_kind == RUN) return memset(literals_of(part), copy[block->literals_at], block->literals), 1;
    return make_table(work, slot, LITERALS, tables->of + LITERALS) && open_streams(work->streams + 4 * slot, block, copy, literals_of(part));
}

typedef struct { Py_buffer data, recipe; Py_ssize_t at, used, limit; Tables tables; } Job;

/* Add whole blocks to the recipe until it has `limit` bytes. A first block whose tables are unknown is passed over. */
static int make_recipe(Workspace *work, Job *job) {
    int status = GOES_ON;
    for (int count = 2; count == 2;) {
        int streams[2] = {0};
        for (count = 0; count < 2 && status == GOES_ON && job->recipe.len - job->used >= LARGEST_PART; count++) {
            Bytes p = (Bytes)job->data.buf + job->at, copy;
            int size = block_size(job->data.buf, job->data.len, job->at);
            if (size > job->data.len - job->at || (!count && job->used >= job->limit)) break;
            Layout block;
            Tables tables = job->tables;
            if (!size || !lay_out(&block, &tables, p, size)) return DECLINED;
            int is_known = has_its_tables(&block, &tables);
            if (is_known || !job->used) job->at += size, job->tables = tables, status = block.is_last ? ENDED : GOES_ON;
            if (!is_known) break;
            Part *part = (Part *)((uint8_t *)job->recipe.buf + job->used);
            if (!(copy = begin_part(work, count, &block, &tables, p, part))) return DECLINED;
            if (!begin_literals(work, count, &block, &tables, copy, part)) return DECLINED;
            streams[count] = block.streams, job->used += bytes_of(part);
        }
        if (streams[0] + streams[1] == 8) decode_eight_streams(work->huffman, work->streams);
        for (int slot = 0; slot < count; slot++)
            if (!finish_streams(work->huffman + slot, work->streams + 4 * slot, streams[slot])) return DECLINED;
    }
    return status;
}

/* Decline blocks with an offset above `limit`. Other damage is passed over. The recipe is only a scratch. */
static int check_reach(Workspace *work, Job *job) {
    Part *part = job->recipe.buf;
    for (int size; (size = block_size(job->data.buf, job->data.len, job->at)) && size <= job->data.len - job->at; job->at += size) {
        Bytes p = (Bytes)job->data.buf + job->at;
        Layout block;
        Shares shares;
        if (!lay_out(&block, &job->tables, p, size) || !block.sequences || !has_its_tables(&block, &job->tables)) continue;
        /* The highest code nearly always settles it. */
        if (!shares_of(&shares, job->tables.of + OFFSETS, OFFSETS) || (1ll << shares.codes) - 4 <= job->limit) continue;
        if (!begin_part(work, 0, &block, &job->tables, p, part)) continue;
        for (const uint64_t *next = sequences_of(part), *end = next + part->sequences; next < end; next++)
            if (offset_in(*next) > (uint64_t)job->limit && offset_in(*next) <= MOST_OFFSET) return DECLINED;
    }
    return GOES_ON;
}

static PyObject *run(int (*task)(Workspace *, Job *), PyObject *args) {
    Job job = {0};
    const char *bytes[TABLES];
    Py_ssize_t sizes[TABLES];
    if (!PyArg_ParseTuple(args, "y*n(y#y#y#y#)w*n", &job.data, &job.at, bytes, sizes, bytes + 1, sizes + 1, bytes + 2, sizes + 2,
                          bytes + 3, sizes + 3, &job.recipe, &job.limit))
        return NULL;
    int fits = job.at >= 0 && job.at <= job.data.len && job.recipe.len >= LARGEST_PART && !((uintptr_t)job.recipe.buf % 8), status = -1;
    for (int kind = 0; kind < TABLES; kind++) fits &= describe(job.tables.of + kind, 0, (Bytes)bytes[kind], sizes[kind]);
    Py_BEGIN_ALLOW_THREADS
    Workspace *work = fits ? calloc(1, sizeof(Workspace)) : NULL;
    if (work) status = task(work, &job), free(work->copies[0]), free(work->copies[1]), free(work);
    Py_END_ALLOW_THREADS
    PyBuffer_Release(&job.data), PyBuffer_Release(&job.recipe);
    if (status < 0) return fits ? PyErr_NoMemory() : PyErr_Format(PyExc_ValueError, "the buffers don't fit the arguments");
    const Description *of = job.tables.of;
    return Py_BuildValue("inn(y#y#y#y#)", status, job.at, job.used, of[0].bytes, (Py_ssize_t)of[0].size, of[1].bytes,
                         (Py_ssize_t)of[1].size, of[2].bytes, (Py_ssize_t)of[2].size, of[3].bytes, (Py_ssize_t)of[3].size);
}

static PyObject *zstd_recipe(PyObject *module, PyObject *args) { return run(make_recipe, args); }
static PyObject *zstd_reach(PyObject *module, PyObject *args) { return run(check_reach, args); }

/* Whether a compressed block seems to start here, since its headers make sense, and so do those of the next few. */
static int seems_block(Bytes data, int64_t size, int64_t at) {
    Layout block = {0};
    Tables tables;
    for (int count = 0; count < 4 && !block.is_last; count++, at += block.size) {
        int length = block_size(data, size, at);
        if (length > size - at) return count > 0;
        if (!length || !lay_out(&block, &tables, data + at, length) || (length == HEAD_BYTES && !block.is_last)) return 0;
    }
    if (!block.is_last || size - at < 8) return 1;
    for (int checksum = 0; checksum <= 4; checksum += 4) { /* Another frame must follow, which may be a skippable one. */
        uint32_t magic = load_within(data, size, at + checksum);
        if (magic == 0xfd2fb528 || magic >> 4 == 0x184d2a5) return 1;
    }
    return 0;
}

static PyObject *zstd_guess(PyObject *module, PyObject *args) {
    Py_buffer data;
    Py_ssize_t at, end;
    if (!PyArg_ParseTuple(args, "y*nn", &data, &at, &end)) return NULL;
    Py_BEGIN_ALLOW_THREADS
    Bytes p = data.buf;
    for (at = Py_MAX(at, 0), end = Py_MIN(end, data.len - HEAD_BYTES); at < end; at++)
        if (RARELY(((p[at] & 6) == 2 * COMPRESSED) & (p[at + 2] < 16)) && seems_block(p, data.len, at)) break;
    Py_END_ALLOW_THREADS
    PyBuffer_Release(&data);
    return PyLong_FromSsize_t(at < end ? at : -1);
}

PyMethodDef recipe_zstd_methods[] = {{"zstd_recipe", zstd_recipe, METH_VARARGS, NULL},
                                     {"zstd_reach", zstd_reach, METH_VARARGS, NULL},
                                     {"zstd_guess", zstd_guess, METH_VARARGS, NULL},
                                     {NULL}};
