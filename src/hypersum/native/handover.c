/* The two steps of decoding whose state must be plain bytes, so that another machine can go on from it. */
#define PY_SSIZE_T_CLEAN
#include <Python.h>
#include <stdint.h>
#include <string.h>

/* The start of ISA-L's public `struct inflate_state`. The rest holds no pointers. */
typedef struct {
    uint8_t *next_out;
    uint32_t avail_out, total_out;
    uint8_t *next_in;
    uint64_t read_in;
    uint32_t avail_in;
} Inflater;

/* Calls `isal_inflate`, at the given address, on a state that ISA-L has initialised. Leaves no pointer in it. */
static PyObject *py_inflate(PyObject *module, PyObject *args) {
    unsigned long long address;
    Py_buffer state, in, out;
    if (!PyArg_ParseTuple(args, "Kw*y*w*", &address, &state, &in, &out)) return NULL;
    Inflater *s = state.buf;
    uint32_t in_size = Py_MIN(in.len, INT32_MAX), out_size = Py_MIN(out.len, INT32_MAX);
    int status;
    s->next_in = in.buf, s->avail_in = in_size, s->next_out = out.buf, s->avail_out = out_size;
    Py_BEGIN_ALLOW_THREADS
    status = ((int (*)(Inflater *))(uintptr_t)address)(s);
    Py_END_ALLOW_THREADS
    in_size -= s->avail_in, out_size -= s->avail_out;
    s->next_in = s->next_out = NULL, s->avail_in = s->avail_out = 0;
    PyBuffer_Release(&state), PyBuffer_Release(&in), PyBuffer_Release(&out);
    return Py_BuildValue("iII", status, in_size, out_size);
}

/* XXH64's main loop, over the whole 32-byte stripes of the data. */
static PyObject *py_xxh64_stripes(PyObject *module, PyObject *args) {
    unsigned long long sums[4];
    Py_buffer data;
    if (!PyArg_ParseTuple(args, "(KKKK)y*", sums, sums + 1, sums + 2, sums + 3, &data)) return NULL;
    PyThreadState *released = data.len > 4096 ? PyEval_SaveThread() : NULL;
    uint64_t own[4] = {sums[0], sums[1], sums[2], sums[3]}, word;
    for (const uint8_t *at = data.buf, *end = at + data.len / 32 * 32; at < end;)
        for (int i = 0; i < 4; i++, at += 8) {
            memcpy(&word, at, 8);
            word = own[i] + word * 0xC2B2AE3D27D4EB4F;
            __asm__("" : "+r"(word)); /* Vector units multiply 64 bits more slowly. */
            own[i] = (word << 31 | word >> 33) * 0x9E3779B185EBCA87;
        }
    memcpy(sums, own, sizeof own);
    if (released) PyEval_RestoreThread(released);
    PyBuffer_Release(&data);
    return Py_BuildValue("KKKK", sums[0], sums[1], sums[2], sums[3]);
}

PyMethodDef handover_methods[] = {
    {"inflate", py_inflate, METH_VARARGS, NULL}, {"xxh64_stripes", py_xxh64_stripes, METH_VARARGS, NULL}, {NULL}};
