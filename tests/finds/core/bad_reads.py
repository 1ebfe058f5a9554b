"""A disk with a passing fault: a small library that is preloaded into the unchanged program.

A fault is on while a file of its name exists in the folder that `bad_disk` returns. It gives EIO, and touches
only the node's folder. No byte on the disk is harmed. Needs a C compiler.
  reads    each read of a blob fails
  changes  each write and rename fails
"""

import subprocess

from lib import need

SOURCE = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <stdio.h>
#include <string.h>
#include <sys/uio.h>
#include <unistd.h>

static int under(const char *path, const char *folder) { return !strncmp(path, folder, strlen(folder)); }
static int hit(int fd, const char *fault, const char *folder) {
    char link[64], path[4096] = {0};
    if (access(fault, F_OK)) return 0;
    snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
    return readlink(link, path, sizeof path - 1) > 0 && under(path, folder);
}
#define REAL(name) ((__typeof__(&name))dlsym(RTLD_NEXT, #name))
#define FAIL_IF(test) if (test) { errno = EIO; return -1; }

ssize_t pread64(int fd, void *data, size_t size, off64_t at) {
    FAIL_IF(hit(fd, FAULTS "/reads", DISK "blobs/")) return REAL(pread64)(fd, data, size, at);
}
ssize_t preadv64v2(int fd, const struct iovec *parts, int count, off64_t at, int flags) {
    FAIL_IF(hit(fd, FAULTS "/reads", DISK "blobs/")) return REAL(preadv64v2)(fd, parts, count, at, flags);
}
ssize_t write(int fd, const void *data, size_t size) {
    FAIL_IF(hit(fd, FAULTS "/changes", DISK)) return REAL(write)(fd, data, size);
}
int rename(const char *old, const char *new) {
    FAIL_IF(under(old, DISK) && !access(FAULTS "/changes", F_OK)) return REAL(rename)(old, new);
}
"""


def bad_disk(cluster, node):
    """Call it before the node starts."""
    (faults := cluster.dir / f"faults-{node}").mkdir()
    words = ["cc", "-shared", "-fPIC", "-x", "c", "-", "-o", faults / "shim.so", "-ldl"]
    words += [f'-DDISK="{cluster.disk(node)}/"', f'-DFAULTS="{faults}"']
    made = subprocess.run(words, input=SOURCE, capture_output=True, text=True)
    need(made.returncode == 0, made.stderr)
    cluster.launcher_of[node] = ["env", f"LD_PRELOAD={faults / 'shim.so'}"]
    return faults
