/* The matrix loops as Python functions, which check their buffers. _loops.pyi says what each does. */
#define PY_SSIZE_T_CLEAN
#include <Python.h>
#include <malloc.h>

#include "matrix.h"

enum { SHORT_BYTES = 1 << 15, MAX_BUFFERS = 12 };

/* One call's arguments: the words in a key, then buffers. `more` says that they are the table's. */
typedef struct {
    int words, held;
    bool more;
    Py_buffer buffers[MAX_BUFFERS];
} Call;

/* `access` has a letter for each buffer: r to read it, w to write it. Only the table has those after a bar. */
static bool borrow(Call *call, PyObject *args, const char *access) {
    if (!PyTuple_Check(args) || !PyTuple_Size(args)) return PyErr_BadArgument();
    size_t given = PyTuple_Size(args) - 1, plain = strcspn(access, "|");
    long words = PyLong_AsLong(PyTuple_GetItem(args, 0));
    if (PyErr_Occurred()) return false;
    call->words = words, call->more = given != plain;
    if (call->more ? !access[plain] || given != strlen(access) - 1 || (words != 2 && words != 5)
                   : words < 1 || words == 3 || words > MAX_WORDS)
        return PyErr_BadArgument();
    for (size_t i = 0; i < given; call->held = ++i) {
        int flags = access[i + (i >= plain)] == 'w' ? PyBUF_WRITABLE : PyBUF_SIMPLE;
        if (PyObject_GetBuffer(PyTuple_GetItem(args, 1 + i), call->buffers + i, flags) < 0) return false;
    }
    return true;
}

static void give_back(Call *calls, size_t count) {
    for (Call *call = calls; call < calls + count; call++)
        while (call->held) PyBuffer_Release(call->buffers + --call->held);
    PyMem_Free(calls);
}

/* Only a long loop gives up the GIL, since getting it back from another thread takes longer than a short one. */
#define UNLOCKED_IF_LONG(bytes, statement)                                           \
    do {                                                                             \
        PyThreadState *thread = (bytes) >= SHORT_BYTES ? PyEval_SaveThread() : NULL; \
        statement;                                                                   \
        if (thread) PyEval_RestoreThread(thread);                                    \
    } while (0)

#define WORDS call->words
#define DATA(i) call->buffers[i].buf
#define BYTES(i) (size_t)call->buffers[i].len
#define VIEW(i) ((Bytes){DATA(i), BYTES(i)})
#define KEYS(i) (BYTES(i) / 8 / WORDS)
#define RUN(i) ((Run){DATA(i), DATA(i + 1), KEYS(i)})
#define IS_RUN(i) (BYTES(i) == BYTES(i + 1) * WORDS)
/* A run that may be the table's, whose further values are then in buffer `j`. */
#define CELLS(i, j) ((Run){DATA(i), DATA(i + 1), KEYS(i), call->more ? DATA(j) : NULL})
#define HAS_MORE(i, j) (!call->more || BYTES(j) == 8 * MORE_VALUES * KEYS(i))
#define IS_CELLS(i, j) (IS_RUN(i) && HAS_MORE(i, j))
#define IS_ALIKE (WORDS == calls->words && call->more == calls->more)

/* Defines a Python function that checks the sizes of its buffers, then loops. */
#define LOOP(name, access, fits, loop)                                              \
    static PyObject *py_##name(PyObject *module, PyObject *args) {                  \
        Call *call = PyMem_Calloc(1, sizeof(Call));                                 \
        if (!call) return PyErr_NoMemory();                                         \
        int64_t value = 0;                                                          \
        bool ready = borrow(call, args, access) && ((fits) || PyErr_BadArgument()); \
        if (ready) UNLOCKED_IF_LONG(BYTES(0), value = (loop));                      \
        give_back(call, 1);                                                         \
        return ready ? PyLong_FromLongLong(value) : NULL;                           \
    }

/* Its arguments are runs: the output, scratch, and the parts. */
static PyObject *py_add(PyObject *module, PyObject *args) {
    size_t count = PyTuple_Size(args), ready = 0, cells = 0;
    Call *calls = PyMem_Calloc(count, sizeof(Call));
    Run *runs = PyMem_Calloc(count, sizeof(Run));
    if (!calls || !runs) return PyMem_Free(calls), PyMem_Free(runs), PyErr_NoMemory();
    for (Call *call = calls; ready < count; ready++, call++) {
        if (!borrow(call, PyTuple_GetItem(args, ready), ready < 2 ? "ww|w" : "rr|r")) break;
        if (!(IS_CELLS(0, 2) && IS_ALIKE && KEYS(0)) && !PyErr_BadArgument()) break;
        runs[ready] = CELLS(0, 2), cells += ready < 2 ? 0 : KEYS(0);
    }
    PyObject *result = NULL;
    if (ready == count && ((count >= 4 && runs[0].size >= cells && runs[1].size >= cells) || PyErr_BadArgument())) {
        int64_t size;
        UNLOCKED_IF_LONG(8 * cells, size = add_parts(calls->words, runs + 2, count - 2, runs[0], runs[1]));
        result = PyLong_FromLongLong(size);
    }
    give_back(calls, count), PyMem_Free(runs);
    return result;
}

static bool is_plan(Bytes bytes) {
    const Planned *plan = (Planned *)bytes.data;
    size_t count = bytes.size / sizeof *plan, i = 0;
    while (i < count && plan[i].cells - 1 < BLOCK_CELLS) i++;
    return i < count && !plan[i].cells;
}

/* A block's buffers are its first and last keys, and then its tags, widths and bits. */
static bool take_block(const Call *call, Stored *block) {
    size_t size = BYTES(2) / WORDS + 1;
    *block = (Stored){{DATA(2), DATA(3), DATA(4)}, size, BYTES(4) - 8, DATA(0) + 1, DATA(1) + 1};
    return BYTES(3) == (size + 1) / 2 && BYTES(4) >= 8;
}

/* In the table the keys are followed by four words (its stamp, size and column) with any sieve, its bits, and its symbols. */
static bool take_rows(const Call *call, Stored *block) {
    u64 words[4];
    if (BYTES(2) != sizeof words && BYTES(2) <= sizeof words + sizeof(Sieve)) return false;
    memcpy(words, DATA(2), sizeof words);
    *block = (Stored){.cells = words[2], .first = DATA(0) + 1, .last = DATA(1) + 1};
    block->rows = (StoredRows){VIEW(3), .stamp = {words[0], words[1]}, .column = words[3]};
    block->rows.sieve = (Bytes){(uint8_t *)DATA(2) + sizeof words, BYTES(2) - sizeof words};
    for (int k = 0; k < ROW_STREAMS; k++) block->rows.symbols[k] = VIEW(4 + k);
    return BYTES(3) && words[3] <= MORE_VALUES;
}

/* Its arguments are three runs, the bounds, the outputs, and the blocks. */
static PyObject *py_sum_blocks(PyObject *module, PyObject *args) {
    static const char *const access[] = {"ww|w", "ww|w", "ww|w", "rr", "www", "rrrrr|rrrrrrr"};
    enum { WINDOWS, SUM, SPARE, BOUNDS, OUTPUTS, BLOCKS };
    size_t count = PyTuple_Size(args), ready = 0, input_count = 0, largest = 0, cells = 0;
    Call *calls = PyMem_Calloc(count, sizeof(Call)), *call = calls;
    Stored *blocks = PyMem_Calloc(count, sizeof(Stored)), *block = blocks;
    if (!calls || !blocks) return PyMem_Free(calls), PyMem_Free(blocks), PyErr_NoMemory();
    Input inputs[MAX_INPUTS];
    Run runs[BOUNDS];
    Summing job;
    Packing out;
    for (; ready < count && borrow(call, PyTuple_GetItem(args, ready), access[least(ready, BLOCKS)]); ready++, call++) {
        bool fits = ready == BOUNDS || ready == OUTPUTS ? WORDS == calls->words : IS_ALIKE;
        fits |= ready >= BLOCKS && call->more && WORDS - 1 == calls->words; /* Rows may be read as their links. */
        if (ready < BOUNDS) {
            fits &= IS_CELLS(0, 2), runs[ready] = CELLS(0, 2);
        } else if (ready == BOUNDS) {
            job = (Summing){VIEW(0), VIEW(1), runs[SUM], runs[SPARE]};
        } else if (ready == OUTPUTS) {
            fits &= (!BYTES(0) || is_plan(VIEW(0))) && (!BYTES(2) || BYTES(2) == sizeof(Outline));
            out = (Packing){BYTES(0) ? DATA(0) : NULL, VIEW(1)}, job.summary = BYTES(2) ? DATA(2) : NULL;
        } else {
            size_t key_bytes = 8 * calls->words;
            if (!fits || BYTES(0) != 1 + 8 * (size_t)WORDS || BYTES(1) != BYTES(0)) break;
            if (!(call->more ? take_rows : take_block)(call, block) || block->cells - 1 >= BLOCK_CELLS) break;
            size_t size = block->cells;
            if (block == blocks || memcmp(block->first, block[-1].last, key_bytes) <= 0) {
                if (input_count == MAX_INPUTS) break;
                inputs[input_count++] = (Input){block};
            }
            inputs[input_count - 1].end = ++block, cells += size, largest = size > largest ? size : largest;
        }
        if (!fits) break;
    }
    size_t step = least(cells, input_count * largest);
    PyObject *result = NULL;
    if (ready == count && count > BLOCKS && runs[WINDOWS].size >= input_count * largest &&
        (input_count == 1 || job.spare.size >= step) &&
        job.sum.size >= (out.plan || job.summary ? least(cells, step + BLOCK_CELLS) : cells)) {
        int64_t value, words = calls->words;
        for (size_t i = 0; i < input_count; i++)
            inputs[i].window = slice(words, runs[WINDOWS], i * largest, (i + 1) * largest);
        UNLOCKED_IF_LONG(8 * cells, value = sum_blocks(words, &job, inputs, input_count, out.plan ? &out : NULL));
        result = PyLong_FromLongLong(value);
    } else if (!PyErr_Occurred()) {
        PyErr_BadArgument();
    }
    give_back(calls, count), PyMem_Free(blocks);
    return result;
}

LOOP(pack, "rrww|r", IS_CELLS(0, 4) && is_plan(VIEW(2)),
     pack_planned(WORDS, &CELLS(0, 4), true, &(Packing){DATA(2), VIEW(3)}, NULL))
LOOP(outline, "rrw|r", IS_CELLS(0, 3) && BYTES(2) == sizeof(Outline),
     outline(WORDS, CELLS(0, 3), DATA(2)) ? 0 : TOTAL_OVERFLOWED)
#define IS_RANKED                                                                                               \
    ((IS_RUN(0) || !BYTES(1)) && HAS_MORE(0, 6) && BYTES(2) == 8 * KEYS(0) && IS_CELLS(3, 7) && KEYS(3) >= KEYS(0) && \
     BYTES(5) >= BYTES(0) + BYTES(2) + BYTES(6))
#define SPARE_AT(words) ((u64 *)DATA(5) + (words) * KEYS(0))
#define SPARE (Run){DATA(5), SPARE_AT(WORDS), KEYS(0), call->more ? SPARE_AT(WORDS + 1) : NULL}
#define RANKED \
    (Run){DATA(0), BYTES(1) ? DATA(1) : NULL, KEYS(0), call->more ? DATA(6) : NULL}, DATA(2), CELLS(3, 7), SPARE
LOOP(sort, "rrrwww|rw", IS_RANKED, sort_ranked(WORDS, false, RANKED))
LOOP(sort_transposed, "rrrwww|rw", IS_RANKED, sort_ranked(WORDS, true, RANKED))
LOOP(fold_keys, "rrrww|rw",
     call->more && IS_CELLS(0, 5) && BYTES(2) == sizeof(Stamp) && IS_CELLS(3, 6) && KEYS(3) >= KEYS(0),
     fold_keys(WORDS, CELLS(0, 5), *(Stamp *)DATA(2), CELLS(3, 6)))
#define STRIDE (BYTES(1) / 8 > KEYS(0) ? MORE_VALUES : 1)
LOOP(sum_links, "rrww",
     WORDS != LINK_WORDS(WORDS) && BYTES(1) / 8 + STRIDE > STRIDE * KEYS(0) && BYTES(2) / 8 >= (WORDS - 1) * KEYS(0) &&
         BYTES(3) / 8 >= KEYS(0),
     sum_links(WORDS, RUN(0), STRIDE, RUN(2)))
LOOP(rank_words, "rw", WORDS == 2 && BYTES(0) == 2 * BYTES(1), rank_words(DATA(0), KEYS(0), DATA(1)))
LOOP(count_repeats, "ww", WORDS == 1 && IS_RUN(0), count_repeats(RUN(0)))
LOOP(number_columns, "rrww", WORDS == 1 && IS_RUN(0) && IS_RUN(1) && IS_RUN(2),
     number_columns(RUN(0), DATA(2), DATA(3)))
LOOP(fetch_rows, "rrww", WORDS == 1 && IS_RUN(0) && IS_RUN(2), fetch_rows(RUN(0), RUN(2)))
LOOP(position, "rr", true, locate(WORDS, DATA(1), KEYS(1), VIEW(0)))
LOOP(fingerprint, "rrr|r", IS_CELLS(0, 3) && BYTES(2) == 1, fingerprint(WORDS, *(uint8_t *)DATA(2), CELLS(0, 3)))
LOOP(fingerprint_keys, "r", true, fingerprint(WORDS, BY_SOURCE, (Run){DATA(0), NULL, KEYS(0)}))
LOOP(fold_rows, "rrww", IS_RUN(0) && BYTES(2) >= BYTES(1) && BYTES(3) >= BYTES(1),
     fold_rows(WORDS, RUN(0), DATA(2), DATA(3)))

static PyObject *py_keep_freed_memory(PyObject *module, PyObject *args) {
    int largest_bytes, kept_bytes;
    if (!PyArg_ParseTuple(args, "ii", &largest_bytes, &kept_bytes)) return NULL;
#ifdef __GLIBC__
    mallopt(M_MMAP_THRESHOLD, largest_bytes);
    mallopt(M_TRIM_THRESHOLD, kept_bytes);
    mallopt(M_ARENA_MAX, 1); /* A thread's own arena is unmapped whenever it empties. */
#endif
    Py_RETURN_NONE;
}

static PyObject *py_release_freed_memory(PyObject *module, PyObject *args) {
#ifdef __GLIBC__
    malloc_trim(0);
#endif
    Py_RETURN_NONE;
}

int vector_bits;

static PyObject *py_use_vectors(PyObject *module, PyObject *args) {
    int wanted;
    if (!PyArg_ParseTuple(args, "i", &wanted)) return NULL;
    return PyLong_FromLong(vector_bits = least(wanted, WIDEST_VECTORS) / 256 * 256);
}

#define METHOD(name) {#name, py_##name, METH_VARARGS, NULL}
PyMethodDef matrix_methods[] = {
    METHOD(add), METHOD(sort), METHOD(sort_transposed), METHOD(count_repeats), METHOD(number_columns),
    METHOD(fetch_rows), METHOD(position), METHOD(fingerprint), METHOD(fingerprint_keys), METHOD(fold_keys),
    METHOD(fold_rows), METHOD(outline), METHOD(pack), METHOD(sum_blocks), METHOD(keep_freed_memory),
    METHOD(sum_links), METHOD(rank_words), METHOD(release_freed_memory), METHOD(use_vectors), {NULL},
};
