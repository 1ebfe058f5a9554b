/* Follow a recipe: copy its literals and matches into a ring that holds the content before them. */
#include "recipe.h"

/* Content is written at `at`. What came before the ring's start ends at `lap`, which is 0 if nothing did. */
typedef struct { uint8_t *start; Py_ssize_t size, window, at, lap; unsigned long long recent[3]; } Ring;

/* Copy OVERSHOOT bytes, however few are wanted. The two places may overlap. */
INLINE void copy_some(uint8_t *to, Bytes from) {
    typedef uint8_t Some __attribute__((vector_size(OVERSHOOT), aligned(1), may_alias));
    Some bytes = *(const Some *)from;
    *(Some *)to = bytes;
}

INLINE uint64_t real_offset(const Ring *ring, uint64_t offset) {
    if (offset <= MOST_OFFSET) return offset;
    uint64_t age = (offset - MOST_OFFSET - 1) >> 26;
    return ring->recent[age] - (stand_in(age) - offset);
}

/* Copy any match to `at`. Returns 0 if it reaches beyond the window, or before the content's start. */
INLINE int copy_match(const Ring *ring, int64_t at, uint64_t offset, int64_t size) {
    if ((offset = real_offset(ring, offset)) - 1 >= (uint64_t)ring->window) return 0;
    uint8_t *to = ring->start + at;
    int64_t before_start = (int64_t)offset - at;
    if (before_start > 0) {
        if (!ring->lap) return 0;
        int64_t count = Py_MIN(before_start, size);
        for (int64_t i = 0; i < count; i += OVERSHOOT) copy_some(to + i, ring->start + ring->lap - before_start + i);
        if (to += count, !(size -= count)) return 1;
    }
    Bytes from = to - offset;
    for (; to - from < OVERSHOOT && size > 0; size -= to - from, to += to - from) copy_some(to, from); /* A short period doubles. */
    for (int64_t i = 0; i < size; i += OVERSHOOT) copy_some(to + i, from + i);
    return 1;
}

CLONED static int follow_part(Ring *ring, const Part *part) {
    uint8_t *start = ring->start;
    const uint64_t lap = ring->lap, near = Py_MAX(ring->window - OVERSHOOT, 0), seam = lap ? OVERSHOOT : MOST_OFFSET;
    Bytes literal = literals_of(part);
    int64_t at = ring->at;
    if (part->least_window > ring->window) return 0;
    for (const uint64_t *next = sequences_of(part), *end = next + part->sequences; next < end; next++) {
        uint64_t literals = literals_in(*next), match = match_in(*next), offset = offset_in(*next);
        __builtin_prefetch(next + 128), __builtin_prefetch(literal + 1024);
        copy_some(start + at, literal);
        if (RARELY(literals > OVERSHOOT))
            for (uint64_t i = OVERSHOOT; i < literals; i += OVERSHOOT) copy_some(start + at + i, literal + i);
        at += literals, literal += literals;
        int64_t from = at - (int64_t)offset;
        /* The usual match is short, lies well within the window, and overlaps neither itself nor the ring's seam. */
        if (!RARELY(match > OVERSHOOT || offset - match >= near || from + seam < seam))
            copy_some(start + at, start + (int64_t)(from + (lap & from >> 63)));
        else if (!copy_match(ring, at, offset, match)) return 0;
        at += match;
    }
    memcpy(start + at, literal, literals_of(part) + part->literals - literal);
    unsigned long long recent[3];
    for (int age = 0; age < 3; age++) recent[age] = real_offset(ring, part->recent[age]);
    memcpy(ring->recent, recent, sizeof recent);
    ring->at += part->size;
    return 1;
}

static PyObject *follow_recipe(PyObject *module, PyObject *args) {
    Py_buffer recipe, memory;
    Py_ssize_t done;
    Ring ring;
    if (!PyArg_ParseTuple(args, "y*nw*nnn(KKK)", &recipe, &done, &memory, &ring.window, &ring.at, &ring.lap,
                          ring.recent, ring.recent + 1, ring.recent + 2))
        return NULL;
    ring.start = memory.buf, ring.size = memory.len - OVERSHOOT;
    int fits = done >= 0 && ring.at >= 0 && ring.window >= 0 && ring.window <= MOST_OFFSET / 2
               && (!ring.lap || (ring.lap >= ring.window + OVERSHOOT && ring.lap <= ring.size));
    Py_BEGIN_ALLOW_THREADS
    while (fits && done >= 0 && done < recipe.len) {
        const Part *part = (const Part *)((Bytes)recipe.buf + done);
        if (part->size > ring.size - ring.at) break;
        done = follow_part(&ring, part) ? done + bytes_of(part) : -1;
    }
    Py_END_ALLOW_THREADS
    PyBuffer_Release(&recipe), PyBuffer_Release(&memory);
    if (!fits) return PyErr_Format(PyExc_ValueError, "the ring doesn't fit its window");
    return Py_BuildValue("nn(KKK)", done, ring.at, ring.recent[0], ring.recent[1], ring.recent[2]);
}

static PyObject *blank(PyObject *module, PyObject *args) {
    Py_ssize_t size;
    return PyArg_ParseTuple(args, "n", &size) ? PyByteArray_FromStringAndSize(NULL, size) : NULL;
}

PyMethodDef recipe_methods[] = {{"follow_recipe", follow_recipe, METH_VARARGS, NULL}, {"blank", blank, METH_VARARGS, NULL}, {NULL}};
