#define PY_SSIZE_T_CLEAN
#include <Python.h>

PyMethodDef walk_methods[] = {{NULL}};
