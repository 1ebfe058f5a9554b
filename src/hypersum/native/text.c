/* The one step of writing text that NumPy is slow at. */
#define PY_SSIZE_T_CLEAN
#include <Python.h>
#include <stdint.h>

/* Copies every byte but NULs, and notes where each row ends. It stores always, and so never branches. */
static size_t squeeze(const uint8_t *restrict in, size_t rows, size_t width, uint8_t *restrict out, int32_t *ends) {
    size_t n = 0;
    for (size_t row = 0; row < rows; ends[row++] = n)
        for (size_t word = 0; word < width / 8; word++, in += 8)
            for (int i = 0; i < 8; i++) out[n] = in[i], n += in[i] != 0;
    return n;
}

static PyObject *py_squeeze(PyObject *module, PyObject *args) {
    Py_buffer in, out, ends;
    if (!PyArg_ParseTuple(args, "y*w*w*", &in, &out, &ends)) return NULL;
    size_t rows = ends.len / 4, size = 0;
    int fits = out.len >= in.len && in.len <= INT32_MAX && (rows ? in.len % (8 * rows) == 0 : !in.len);
    Py_BEGIN_ALLOW_THREADS
    if (fits && rows) size = squeeze(in.buf, rows, in.len / rows, out.buf, ends.buf);
    Py_END_ALLOW_THREADS
    PyBuffer_Release(&in), PyBuffer_Release(&out), PyBuffer_Release(&ends);
    return fits ? PyLong_FromSize_t(size) : PyErr_Format(PyExc_ValueError, "squeeze: the buffers don't match");
}

PyMethodDef text_methods[] = {{"squeeze", py_squeeze, METH_VARARGS, NULL}, {NULL}};
