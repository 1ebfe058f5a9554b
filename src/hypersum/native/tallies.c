/* From noted keys to the table: the sums that a receipt records, and the piles that add packets up.
 * entries.c makes cells of those. */
#define PY_SSIZE_T_CLEAN
#include <Python.h>

#include "matrix.h"
#include "walk_notes.h"

enum { STEP = 256 };          /* Packets whose slots are fetched together. */
enum { PORT = 0x1ffff, WELL_KNOWN = 1024 };

GENERIC u64 mixed(u64 z) { /* SplitMix64's permutation */
    z += GOLDEN;
    z = (z ^ z >> 30) * 0xbf58476d1ce4e5b9, z = (z ^ z >> 27) * 0x94d049bb133111eb;
    return z ^ z >> 31;
}

/* The protocol, and each port that may be the server's. A port is one more than its number. */
GENERIC u64 service_of(const u64 *notes) {
    u64 both = notes[0] >> PORTS_AT, opens = notes[1] >> OPENS_AT & 1, accepts = notes[1] >> ACCEPTS_AT & 1;
    u64 low_source = (both >> 17 & PORT) <= WELL_KNOWN, low_destination = (both & PORT) <= WELL_KNOWN;
    u64 no_source = opens | (~accepts & low_destination & ~low_source);
    u64 no_destination = accepts | (~opens & low_source & ~low_destination);
    return both & ~((-no_source & (u64)PORT << 17) | (-no_destination & PORT));
}

/* Write a link's destination, and a source of zero. An unaddressed packet has only zeros. */
GENERIC void destination_of(int words, const u64 *link, u64 addressed, u64 *out) {
    if (words == 1) out[0] = link[0] << 32 & addressed;
    else out[0] = link[2], out[1] = link[3], out[2] = out[3] = 0;
}

/* The last five fields of capture.census.HourCount. */
GENERIC void prints(int words, const u64 *packet, size_t size, u64 addressed, u64 *out) {
    const u64 of_byte = mixed(1ull << 32) | 1, of_open = mixed(1ull << 33) | 1, of_accept = mixed(1ull << 34) | 1;
    u64 opens = 0, accepts = 0, rows = 0, taps = 0, destinations = 0;
    for (size_t i = 0; i < size; i++, packet += words + NOTES) {
        u64 tally = packet[words + 1], open = tally >> OPENS_AT & 1, accept = tally >> ACCEPTS_AT & 1;
        u64 weight = 1 + of_byte * (tally & BYTES_BITS) + (of_open & -open) + (of_accept & -accept);
        u64 timed = weight * (mixed(packet[words] & MINUTE_BITS) | 1), link = 0, host = 0, destination[4];
        destination_of(words, packet, -1, destination);
        for (int k = 0; k < words; k++) link = mixed(link ^ packet[k]), host = mixed(host ^ destination[k]);
        opens += open, accepts += accept, rows += weight * mixed(link ^ service_of(packet + words));
        taps += timed, destinations += timed * host;
    }
    out[0] = opens, out[1] = accepts, out[2] = rows, out[3] = taps, out[4] = destinations & addressed;
}

CLONED static void any_prints(int words, const u64 *packets, size_t size, u64 addressed, u64 *out) {
    if (words == 1) prints(1, packets, size, addressed, out);
    else prints(4, packets, size, addressed, out);
}

/* An *entry* is a link, a word with a service and a minute, and a tally. Several entries may have one key.
 *
 * Add packets up in a table of entries. A packet that finds another key in its slot, or a tally that is nearly full,
 * pushes that out and takes its place. */
GENERIC size_t sift(int words, u64 *restrict table, size_t slots, const u64 *restrict packets, size_t size, u64 *restrict out) {
    const int width = words + NOTES;
    u64 lasts[STEP], at[STEP], *next = out;
    for (size_t step; (step = least(STEP, size)); size -= step, packets += step * width) {
        for (size_t i = 0; i < step; i++) {
            const u64 *packet = packets + i * width;
            u64 hash = lasts[i] = service_of(packet + words) << PORTS_AT | (packet[words] & MINUTE_BITS);
            for (int k = 0; k < words; k++) hash = (hash ^ hash >> 32) * GOLDEN + packet[k];
            at[i] = (((hash ^ hash >> 32) * GOLDEN >> 32) * slots >> 32) * width;
        }
        for (size_t i = 0; i < step; i++) __builtin_prefetch(table + at[i], 1), __builtin_prefetch(table + at[i] + width - 1, 1);
        for (size_t i = 0; i < step; i++) {
            const u64 *packet = packets + i * width;
            u64 *slot = table + at[i], tally = slot[words + 1], unlike = tally & NEARLY_FULL;
            for (int k = 0; k <= words; k++) {
                u64 word = k < words ? packet[k] : lasts[i];
                unlike |= (next[k] = slot[k]) ^ word, slot[k] = word;
            }
            u64 miss = -(u64)!!unlike;
            next[words + 1] = tally, next += miss & -(u64)!!tally & width;
            slot[words + 1] = (tally & ~miss) + packet[words + 1];
        }
    }
    return (next - out) / width;
}

CLONED static size_t any_sift(int words, u64 *table, size_t slots, const u64 *packets, size_t size, u64 *out) {
    return words == 1 ? sift(1, table, slots, packets, size, out) : sift(4, table, slots, packets, size, out);
}

/* A section's number, as in walk_frame.h, tells how many words its keys have. */
static int words_of(int section) { return section == 2 ? 4 : 1; }

static PyObject *py_table_prints(PyObject *module, PyObject *args) {
    Py_buffer packets;
    int section;
    if (!PyArg_ParseTuple(args, "iy*", &section, &packets)) return NULL;
    u64 out[5];
    Py_BEGIN_ALLOW_THREADS
    any_prints(words_of(section), packets.buf, packets.len / 8 / (words_of(section) + NOTES), -(u64)!!section, out);
    Py_END_ALLOW_THREADS
    PyBuffer_Release(&packets);
    typedef unsigned long long K;
    return Py_BuildValue("KKKKK", (K)out[0], (K)out[1], (K)out[2], (K)out[3], (K)out[4]);
}

static PyObject *py_sift_tallies(PyObject *module, PyObject *args) {
    Py_buffer table, packets, out;
    int section;
    if (!PyArg_ParseTuple(args, "iw*y*w*", &section, &table, &packets, &out)) return NULL;
    PyObject *result = NULL;
    size_t slot_size = 8 * (words_of(section) + NOTES), size = packets.len / slot_size;
    if ((size_t)table.len < slot_size || table.len > INT32_MAX || out.len < packets.len) {
        PyErr_BadArgument();
    } else {
        Py_BEGIN_ALLOW_THREADS
        size = any_sift(words_of(section), table.buf, table.len / slot_size, packets.buf, size, out.buf);
        Py_END_ALLOW_THREADS
        result = PyLong_FromSize_t(size);
    }
    PyBuffer_Release(&table), PyBuffer_Release(&packets), PyBuffer_Release(&out);
    return result;
}

PyMethodDef tallies_methods[] = {{"table_prints", py_table_prints, METH_VARARGS, NULL},
                                 {"sift_tallies", py_sift_tallies, METH_VARARGS, NULL}, {NULL}};
