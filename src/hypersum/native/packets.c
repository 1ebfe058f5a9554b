/* What a second look at captured packets needs: their ports, sums by any key, and copies of their frames. */
#define PY_SSIZE_T_CLEAN
#include <Python.h>
#include <stdint.h>
#include <string.h>

typedef const uint8_t *Bytes;
/* capture.records.DETAIL */
typedef struct { uint64_t start, frame, captured, wire, link, second, ticks, ticks_per_s, section, ip, bytes; } Detail;

static inline uint64_t be16(Bytes p) { return p[0] << 8 | p[1]; }

#include "walk_transport.h"

/* These numbers are capture.cursor.Column. */
enum { TRANSPORT, NANOSECOND, TIME_US, WIRE, SECTION, COLUMNS };

/* The buffers are the data, its details, and the columns, which are written from `at`. */
static int describe(Py_buffer *b, uint64_t at) {
    size_t count = b[1].len / sizeof(Detail), size = b[0].len, room = b[2].len / 8 / COLUMNS;
    const Detail *d = b[1].buf;
    if (at > room || count > room - at) return -1;
    for (uint64_t *out = (uint64_t *)b[2].buf + at; count--; d++, out++) {
        if (d->frame > size || d->captured > size - d->frame || d->ip - d->frame > d->captured || !d->ticks_per_s) return -1;
        Bytes ip = (Bytes)b[0].buf + d->ip;
        int64_t left = d->frame + d->captured - d->ip, is_plain = left >= 20 && size - d->ip >= 34 && ip[0] == 0x45;
        out[TRANSPORT * room] = !d->section ? 0 : is_plain ? plain_transport(ip, left).ports : transport(ip, left).ports;
        /* A pcap's fraction can be a whole second or more. It must not move a packet out of its hour. */
        uint64_t ns = d->ticks >= d->ticks_per_s      ? 999999999
                      : d->ticks_per_s == 1000000    ? d->ticks * 1000
                      : d->ticks_per_s == 1000000000 ? d->ticks
                                                     : (unsigned __int128)d->ticks * 1000000000 / d->ticks_per_s;
        out[NANOSECOND * room] = ns, out[TIME_US * room] = d->second * 1000000 + ns / 1000;
        out[WIRE * room] = d->bytes, out[SECTION * room] = d->section;
    }
    return 0;
}

static inline uint64_t hash(const uint64_t *key, uint64_t words, uint64_t seed) {
    for (uint64_t i = 0; i < words; i++) seed = (seed ^ key[i]) * 0x9e3779b97f4a7c15, seed ^= seed >> 32;
    return seed * 0xd6e8feb86659fd93 >> 32;
}

/* The buffers are the new rows, the table and its slots. The table's first row holds its size and the hash's seed. */
static inline __attribute__((always_inline)) int group_of(Py_buffer *b, uint64_t words) {
    uint64_t width = words + 4, *table = b[1].buf, mask = b[2].len / 4 - 1;
    uint32_t *slots = b[2].buf;
    if (words > 8 || (size_t)b[1].len < 8 * width || b[2].len < 4 || mask & (mask + 1)) return -1;
    uint64_t count = b[0].len / 8 / width, room = b[1].len / 8 / width, size = table[0];
    if (size >= room || count >= room - size || room > mask || room > INT32_MAX) return -1;
    const uint64_t seed = table[1];
    for (const uint64_t *row = b[0].buf; count--; row += width) {
        if (count >= 16) { /* A large table misses the cache twice for each row: in the slots, then in itself. */
            __builtin_prefetch(slots + (hash(row + 16 * width, words, seed) & mask));
            __builtin_prefetch(table + slots[hash(row + 8 * width, words, seed) & mask] * width);
        }
        uint64_t *sum = NULL, at = hash(row, words, seed);
        for (; slots[at &= mask]; at++, sum = NULL) {
            if (slots[at] > size) return -1;
            uint64_t differs = 0;
            sum = table + slots[at] * width;
            for (uint64_t i = 0; i < words; i++) differs |= sum[i] ^ row[i];
            if (!differs) break;
        }
        if (!sum) {
            memcpy(table + (slots[at] = ++size) * width, row, 8 * width);
            continue;
        }
        const uint64_t *value = row + words;
        sum += words, sum[0] += value[0], sum[1] += value[1];
        sum[2] = value[2] < sum[2] ? value[2] : sum[2], sum[3] = value[3] > sum[3] ? value[3] : sum[3];
    }
    return table[0] = size;
}

static int group(Py_buffer *b, uint64_t words) { return words == 1 ? group_of(b, 1) : words == 2 ? group_of(b, 2) : group_of(b, words); }

/* Make a row for `group` of each packet of one section, or of all if that is negative. The buffers are the packets'
 * sections, wire lengths and times, the addresses of those that are wanted, two more words of the key, and the rows.
 * Any part of the key may be empty. */
static int tabulate(Py_buffer *b, uint64_t section) {
    const uint64_t *sections = b[0].buf, *wire = b[1].buf, *times = b[2].buf, *address = b[3].buf, count = b[0].len / 8;
    const uint64_t all = (int64_t)section < 0, words = !b[3].len ? 0 : section == 2 ? 4 : 1;
    const uint64_t *labels = b[4].len ? b[4].buf : NULL, *ports = b[5].len ? b[5].buf : NULL;
    uint64_t *row = b[6].buf, made = 0, room = b[6].len / 8 / (words + !!labels + !!ports + 4);
    if (b[1].len != b[0].len || b[2].len != b[0].len || (labels && b[4].len != b[0].len)) return -1;
    if ((ports && b[5].len != b[0].len) || room > INT32_MAX) return -1;
    if (words && room > b[3].len / 8 / words) room = b[3].len / 8 / words;
    for (uint64_t i = 0; i < count; i++) {
        if (!all && sections[i] != section) continue;
        if (made++ == room) return -1;
        for (uint64_t n = 0; n < words; n++) *row++ = *address++;
        if (labels) *row++ = labels[i];
        if (ports) *row++ = ports[i];
        row[0] = 1, row[1] = wire[i], row[2] = row[3] = times[i], row += 4;
    }
    return made;
}

/* The buffers are the source, then (from, to, size) for each copy, then the destination. */
static int gather(Py_buffer *b, uint64_t count) {
    if (count > (size_t)b[1].len / 24) return -1;
    const uint64_t *copy = b[1].buf, in = b[0].len, out = b[2].len;
    for (; count--; copy += 3) {
        if (copy[0] > in || copy[2] > in - copy[0] || copy[1] > out || copy[2] > out - copy[1]) return -1;
        memcpy((uint8_t *)b[2].buf + copy[1], (Bytes)b[0].buf + copy[0], copy[2]);
    }
    return 0;
}

/* The arguments are a number, and then `count` buffers. */
static PyObject *run(int (*loop)(Py_buffer *, uint64_t), const char *format, int count, PyObject *args) {
    Py_buffer b[7];
    unsigned long long number;
    int result;
    if (!PyArg_ParseTuple(args, format, &number, b, b + 1, b + 2, b + 3, b + 4, b + 5, b + 6)) return NULL;
    Py_BEGIN_ALLOW_THREADS
    result = loop(b, number);
    Py_END_ALLOW_THREADS
    for (int i = 0; i < count; i++) PyBuffer_Release(b + i);
    return result < 0 ? PyErr_Format(PyExc_ValueError, "the buffers don't match") : PyLong_FromLong(result);
}

static PyObject *py_describe(PyObject *module, PyObject *args) { return run(describe, "Ky*y*w*", 3, args); }
static PyObject *py_tabulate(PyObject *module, PyObject *args) { return run(tabulate, "Ky*y*y*y*y*y*w*", 7, args); }
static PyObject *py_group(PyObject *module, PyObject *args) { return run(group, "Ky*w*w*", 3, args); }
static PyObject *py_gather(PyObject *module, PyObject *args) { return run(gather, "Ky*y*w*", 3, args); }

PyMethodDef packets_methods[] = {{"describe", py_describe, METH_VARARGS, NULL}, {"group", py_group, METH_VARARGS, NULL},
                                 {"tabulate", py_tabulate, METH_VARARGS, NULL}, {"gather", py_gather, METH_VARARGS, NULL},
                                 {NULL}};
