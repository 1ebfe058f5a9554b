/* A hunt's two walks over rows of the table. One makes the records of analysis/hunt/measures.py, and the other
 * the sums of analysis/hunt/traffic.py. */
#define PY_SSIZE_T_CLEAN
#include <Python.h>
#include <stdlib.h>
#include <string.h>

#include "matrix.h"

enum { /* hunt.measures.Measure */
    PORTS, OPENS, BYTES, DATAGRAMS, PACKETS, PULSE, NEIGHBOURS, PEERS, PROBES, TOUCHED, SERVED, SENT, LOAD,
    OPENS_A_MINUTE, PACKETS_A_MINUTE, OPENS_RECEIVED, PACKETS_RECEIVED, SOURCES, SUBNET_PACKETS, SUBNET_A_MINUTE, MEASURES
};
enum { HOST_INSIDE = 2, IPV6 = 4, SORTS = 8 * MEASURES, HOURS = 24, MINUTES = 60 * HOURS };
enum { ICMP = 1, TCP = 6, UDP = 17, ICMPV6 = 58, FIRST_EPHEMERAL = 32768, PORT_FIELDS = 1 << 17 };
enum {
    MAX_PULSE = 3600, /* Calls in an hour. More are a stream. */
    MAX_TOUCH = 5,    /* Packets on a link in the day. More are a conversation. */
    HOST_SHARE = 50,  /* The most that one host adds to its subnet's minute, so that only a spread load shows. */
    MAX_SERVED = 1024 /* hunt.measures.MAX_SERVED */
};

typedef unsigned __int128 Address;
typedef struct { u64 hours[HOURS], day; } Values;
typedef struct { u64 sort, host[2], peer[2]; Values values; } Record;
typedef struct { double size; u64 lot; size_t slot; } Kept; /* The lot settles ties, as in hunt.measures.lots. */
typedef struct { u64 hour, day; } Unit;

/* The lowest ports that a host served. */
typedef struct {
    uint16_t count, highest, places[1 << 16], ports[MAX_SERVED]; /* A port's place counts from 1. */
    Values values[MAX_SERVED];
} Served;

/* It is all zeros between two hosts. */
typedef struct {
    uint32_t called[3][PORT_FIELDS]; /* The hours in which a link went to each port of TCP, UDP and the rest. */
    Served served[2]; /* To outside hosts, and to inside ones. */
    u64 minutes[3][MINUTES]; /* A host's packets and opens, and its subnet's packets. */
} Scratch;

typedef struct {
    Run rows;
    const u64 *inside; /* Sorted ranges: the first and the last address, in two words each. */
    const Unit *units;
    size_t ranges, most, room, used, held[SORTS];
    Record *records;
    Kept *heaps; /* `most` for each measure and pair of sides, with the smallest first once they are full. */
    u64 *cuts;
    Scratch *scratch;
} Survey;

/* The fields of a row's last word. A port is one more than its number, or 0 for none. */
#define LAST(at) (s->rows.keys[(at) * words + words - 1])
#define PROTOCOL(word) ((int)((word) >> 55) - 1)
#define SOURCE_PORT(word) ((uint32_t)((word) >> 38) % PORT_FIELDS)
#define TARGET_PORT(word) ((uint32_t)((word) >> 21) % PORT_FIELDS)
#define HOUR(word) (((word) & 31) < HOURS ? (word) & 31 : 0)
#define MINUTE(word) (((word) & 2047) < MINUTES ? (word) & 2047 : 0)
#define VALUE(at, column) (s->rows.more[(at) * MORE_VALUES + (column)])
#define BYTES_OF(at) VALUE(at, 0)
#define OPENS_OF(at) VALUE(at, 1)
#define ACCEPTS_OF(at) VALUE(at, 2)
#define ADD(values, hour, value) ((values).hours[hour] += (value), (values).day += (value))

GENERIC Address end_of(int words, const Survey *s, size_t at, bool is_peer) {
    const u64 *key = s->rows.keys + at * words;
    return words == 2 ? (uint32_t)(key[0] >> 32 * !is_peer) : (Address)key[2 * is_peer] << 64 | key[2 * is_peer + 1];
}

/* Returns the first row from `at` on whose end differs from that row's in more than its last `bits`. */
GENERIC size_t run_end(int words, const Survey *s, size_t at, size_t end, bool is_peer, int bits) {
    Address own = end_of(words, s, at, is_peer) >> bits;
    while (++at < end && end_of(words, s, at, is_peer) >> bits == own) continue;
    return at;
}

static inline bool is_inside(const Survey *s, Address address) {
    size_t lo = 0, hi = s->ranges;
    while (lo < hi) {
        const u64 *range = s->inside + 4 * ((lo + hi) / 2);
        if (address < ((Address)range[0] << 64 | range[1])) hi = (lo + hi) / 2;
        else if (address > ((Address)range[2] << 64 | range[3])) lo = (lo + hi) / 2 + 1;
        else return true;
    }
    return false;
}

static inline bool is_less(Kept one, Kept other) { return one.size < other.size || (one.size == other.size && one.lot < other.lot); }

static void sink(Kept *heap, size_t size, size_t at) {
    for (size_t child; (child = 2 * at + 1) < size; at = child) {
        child += child + 1 < size && is_less(heap[child + 1], heap[child]);
        if (!is_less(heap[child], heap[at])) break;
        Kept lower = heap[child];
        heap[child] = heap[at], heap[at] = lower;
    }
}

/* Keeps a record if it is among the largest of its sort. An open one may go on in the next scan, so it stays. */
static void keep(Survey *s, int measure, int sides, Address host, Address peer, const Values *values, bool is_open) {
    Unit unit = s->units[measure];
    u64 peak = 0;
    if (!values->day || (!is_open && measure != PULSE && values->day < (unit.hour ? unit.hour : unit.day))) return;
    for (int hour = 0; hour < HOURS; hour++) peak = values->hours[hour] > peak ? values->hours[hour] : peak;
    double size = unit.hour ? (double)peak / unit.hour : 0, whole = unit.day ? (double)values->day / unit.day : 0;
    size = whole > size ? whole : size;
    if (size < 1 && !is_open) return;
    size_t sort = 8 * measure + sides, slot = s->used;
    u64 lot = (u64)(host >> 64) * 0x9E3779B97F4A7C15 + (u64)host * 0xBF58476D1CE4E5B9 +
              (u64)(peer >> 64) * 0x94D049BB133111EB + (u64)peer * 0xD6E8FEB86659FD93;
    Kept *heap = s->heaps + (4 * measure + sides % IPV6) * s->most;
    if (!is_open && s->held[sort] == s->most) {
        double lost = size < heap->size ? size : heap->size;
        u64 cut = (u64)lost + ((u64)lost < lost);
        s->cuts[sort] = cut > s->cuts[sort] ? cut : s->cuts[sort];
        if (!is_less(*heap, (Kept){size, lot, 0})) return;
        slot = heap->slot, *heap = (Kept){size, lot, slot};
        sink(heap, s->most, 0);
    } else if (s->used == s->room) {
        return;
    } else if (s->used++, !is_open) {
        heap[s->held[sort]++] = (Kept){size, lot, slot};
        for (size_t at = s->held[sort] == s->most ? s->most / 2 : 0; at--;) sink(heap, s->most, at);
    }
    s->records[slot] = (Record){sort, {host >> 64, host}, {peer >> 64, peer}, *values};
}

/* Whether a row opens, or goes to the lower port, unless callers use that too. */
static inline bool is_to_server(u64 word, u64 opens) {
    uint32_t source = SOURCE_PORT(word) - 1, target = TARGET_PORT(word) - 1;
    return (opens > 0) | ((target <= source) & (target < FIRST_EPHEMERAL));
}

/* Whether a row has neither flags nor ports, so that it may be a call or a reply. */
static inline bool is_blind(u64 word) {
    int protocol = PROTOCOL(word);
    return !SOURCE_PORT(word) && !TARGET_PORT(word) && protocol != TCP && protocol != ICMP && protocol != UDP && protocol != ICMPV6;
}

static inline u64 calls_of(u64 word, u64 packets, u64 opens) {
    if (PROTOCOL(word) == TCP || opens) return opens;
    return is_blind(word) || is_to_server(word, 0) ? packets : 0;
}

/* Returns how many hours have about as many calls as the hour or two before, if most do. */
static u64 steady_hours(const Values *calls) {
    u64 active = 0, even = 1;
    for (int hour = 0; hour < HOURS; hour++) {
        u64 last = !hour ? 0 : calls->hours[hour - 1 - (hour > 1 && !calls->hours[hour - 1])];
        u64 own = calls->hours[hour], high = own > last ? own : last, low = own + last - high;
        even += low && high - low <= 1 + high / 4 && high <= MAX_PULSE;
        active += own > 0;
    }
    return 3 * even >= 2 * active ? even : 0;
}

GENERIC void count_ports(int words, Survey *s, size_t first, size_t end, Values *ports) {
    for (int is_clearing = 0; is_clearing < 2; is_clearing++)
        for (size_t at = first; at < end; at++) {
            u64 word = LAST(at);
            uint32_t *hours = &s->scratch->called[(PROTOCOL(word) != TCP) + (PROTOCOL(word) != TCP && PROTOCOL(word) != UDP)][TARGET_PORT(word)];
            if (is_clearing) *hours = 0;
            else if (is_to_server(word, OPENS_OF(at))) {
                ports->day += !*hours, ports->hours[HOUR(word)] += !(*hours >> HOUR(word) & 1);
                *hours |= 1u << HOUR(word);
            }
        }
}

GENERIC void of_link(int words, Survey *s, size_t first, size_t end, int sides, u64 opens) {
    Values own[PULSE + 1] = {0};
    bool is_held = opens < s->units[PULSE].day; /* It may be one long connection, so its requests stand in. */
    for (size_t at = first; at < end; at++) {
        u64 word = LAST(at), hour = HOUR(word), packets = s->rows.counts[at];
        ADD(own[PACKETS], hour, packets), ADD(own[BYTES], hour, BYTES_OF(at)), ADD(own[OPENS], hour, OPENS_OF(at));
        ADD(own[DATAGRAMS], hour, PROTOCOL(word) == TCP ? 0 : packets);
        own[PULSE].hours[hour] += is_held && is_to_server(word, OPENS_OF(at)) ? packets : calls_of(word, packets, OPENS_OF(at));
    }
    if (end - first >= s->units[PORTS].hour) count_ports(words, s, first, end, &own[PORTS]);
    if (sides % IPV6 != 1) own[PULSE].day = steady_hours(&own[PULSE]); /* What calls in is no beacon. */
    for (int measure = 0; measure <= PULSE; measure++)
        keep(s, measure, sides, end_of(words, s, first, false), end_of(words, s, first, true), &own[measure], false);
}

/* Returns a port's values, or NULL if it isn't among the lowest. If there is no room, the highest makes way. */
static Values *values_of(Served *served, uint16_t port) {
    if (served->places[port]) return served->values + served->places[port] - 1;
    size_t at = served->count;
    if (at < MAX_SERVED) served->count++;
    else if (port > served->highest) return NULL;
    else at = served->places[served->highest] - 1, served->places[served->highest] = 0;
    served->ports[at] = port, served->places[port] = at + 1, served->values[at] = (Values){0};
    served->highest = port > served->highest ? port : served->highest;
    while (!served->places[served->highest]) served->highest--;
    return served->values + at;
}

/* Adds a link's packets from each port on which it accepted a call. The rows of a port are neighbours. */
GENERIC void add_served(int words, Survey *s, size_t at, size_t end, bool is_peer_inside) {
    for (size_t next; at < end; at = next) {
        u64 word = LAST(at), accepts = 0, packets = 0;
        for (next = at; next < end && LAST(next) >> 38 == word >> 38; next++)
            accepts += ACCEPTS_OF(next), packets += s->rows.counts[next];
        if (PROTOCOL(word) != TCP || !SOURCE_PORT(word) || !accepts || packets <= accepts) continue;
        Values *values = values_of(s->scratch->served + is_peer_inside, SOURCE_PORT(word) - 1);
        for (; values && at < next; at++) ADD(*values, HOUR(LAST(at)), s->rows.counts[at] - ACCEPTS_OF(at));
    }
}

static inline void count_peer(Values *values, uint32_t hours) {
    for (values->day += hours > 0; hours; hours &= hours - 1) values->hours[__builtin_ctz(hours)]++;
}

GENERIC void of_source(int words, Survey *s, size_t first, size_t end) {
    Address host = end_of(words, s, first, false);
    bool is_open = !first || end == s->rows.size, is_own = is_inside(s, host);
    bool is_wide = is_open || end - first >= s->units[is_own ? NEIGHBOURS : PROBES].hour;
    int sides = IPV6 * (words > 2) + HOST_INSIDE * is_own;
    Values peers[2], probes[2], touched[2], sent;
    if (is_wide) memset(peers, 0, sizeof peers), memset(probes, 0, sizeof probes), memset(touched, 0, sizeof touched);
    if (is_own) memset(&sent, 0, sizeof sent);
    for (size_t link = first, at; link < end; link = at) {
        Address peer = end_of(words, s, link, true);
        u64 packets = 0, bytes = 0, opens = 0, accepts = 0;
        uint32_t called = 0;
        for (at = link; at < end && end_of(words, s, at, true) == peer; at++) {
            packets += s->rows.counts[at], bytes += BYTES_OF(at), opens += OPENS_OF(at), accepts += ACCEPTS_OF(at);
            called |= (uint32_t)(calls_of(LAST(at), s->rows.counts[at], OPENS_OF(at)) > 0) << HOUR(LAST(at));
            if (is_own) ADD(sent, HOUR(LAST(at)), s->rows.counts[at]);
        }
        bool is_near = is_inside(s, peer);
        if (is_wide) count_peer(&peers[is_near], called), count_peer(&probes[is_near], packets == opens ? called : 0);
        if (is_wide && !opens && packets <= MAX_TOUCH) count_peer(&touched[is_near], called);
        if (is_own && accepts) add_served(words, s, link, at, is_near);
        if (at - link >= s->units[PULSE].day || packets >= s->units[PACKETS].hour || opens >= s->units[OPENS].hour ||
            bytes >= s->units[BYTES].hour)
            of_link(words, s, link, at, sides + is_near, opens);
    }
    for (int is_near = 0; is_wide && is_near < 2; is_near++) {
        keep(s, is_own && is_near ? NEIGHBOURS : PEERS, sides + is_near, host, 0, &peers[is_near], is_open);
        keep(s, PROBES, sides + is_near, host, 0, &probes[is_near], is_open);
        if (!is_own || !is_near) keep(s, TOUCHED, sides + is_near, host, 0, &touched[is_near], is_open);
    }
    if (is_own) keep(s, SENT, sides, host, 0, &sent, is_open), keep(s, LOAD, sides, host, 0, &sent, is_open);
    for (int is_near = 0; is_own && is_near < 2; is_near++) {
        Served *served = s->scratch->served + is_near;
        for (served->highest = 0; served->count;) {
            uint16_t port = served->ports[--served->count];
            keep(s, SERVED, sides + is_near, host, port, served->values + served->count, is_open);
            served->places[port] = 0;
        }
    }
}

static inline void raise_peak(Values *peaks, size_t minute, u64 value) {
    peaks->day |= value > 0;
    peaks->hours[minute / 60] = value > peaks->hours[minute / 60] ? value : peaks->hours[minute / 60];
}

/* Its day is only there to pass `keep`, since such a measure has none. */
static void keep_peaks(Survey *s, int measure, int sides, Address host, Values *peaks, bool is_open) {
    peaks->day *= s->units[measure].hour;
    keep(s, measure, sides, host, 0, peaks, is_open);
}

GENERIC void count_sources(int words, Survey *s, size_t first, size_t end, int sides, bool is_open) {
    Values sources = {0};
    for (size_t at = first; at < end;) {
        uint32_t hours = 0;
        for (size_t next = run_end(words, s, at, end, true, 0); at < next; at++) hours |= 1u << HOUR(LAST(at));
        count_peer(&sources, hours);
    }
    keep(s, SOURCES, sides, end_of(words, s, first, false), 0, &sources, is_open);
}

GENERIC void of_subnet(int words, Survey *s, size_t first, size_t end, int bits, bool by_minute) {
    u64 total = 0, (*minutes)[MINUTES] = s->scratch->minutes;
    for (size_t at = first; at < end; at++) total += s->rows.counts[at];
    bool is_open = !first || end == s->rows.size, is_wide = is_open || total >= s->units[SUBNET_A_MINUTE].hour;
    u64 least = s->units[SOURCES].hour; /* No measure of a destination has a smaller unit. */
    if (total < least && !is_open) return;
    Values whole = {0}, spread = {0};
    for (size_t row = first, next; row < end; row = next) {
        u64 packets = 0;
        next = run_end(words, s, row, end, false, 0);
        for (size_t at = row; at < next; at++) {
            u64 word = LAST(at);
            packets += s->rows.counts[at];
            if (is_wide) ADD(whole, by_minute ? MINUTE(word) / 60 : HOUR(word), s->rows.counts[at]);
        }
        bool is_cut = !row || next == s->rows.size;
        if (packets < least && !is_cut) { /* That is less than its share. */
            for (size_t at = row; by_minute && is_wide && at < next; at++) minutes[2][MINUTE(LAST(at))] += s->rows.counts[at];
            continue;
        }
        Values hourly[2] = {0}, peaks[2] = {0};
        for (size_t at = row; at < next; at++) {
            u64 minute = MINUTE(LAST(at)), hour = by_minute ? minute / 60 : HOUR(LAST(at));
            ADD(hourly[0], hour, s->rows.counts[at]), ADD(hourly[1], hour, OPENS_OF(at));
            if (by_minute) minutes[0][minute] += s->rows.counts[at], minutes[1][minute] += OPENS_OF(at);
        }
        for (size_t at = row; by_minute && at < next; at++) { /* A further tap's row finds its minute cleared. */
            u64 minute = MINUTE(LAST(at)), own = minutes[0][minute];
            raise_peak(&peaks[0], minute, own), raise_peak(&peaks[1], minute, minutes[1][minute]);
            if (is_wide) minutes[2][minute] += own < HOST_SHARE ? own : HOST_SHARE;
            minutes[0][minute] = minutes[1][minute] = 0;
        }
        Address host = end_of(words, s, row, false);
        int sides = IPV6 * (words > 2) + HOST_INSIDE * is_inside(s, host);
        keep(s, PACKETS_RECEIVED, sides, host, 0, &hourly[0], is_cut), keep(s, OPENS_RECEIVED, sides, host, 0, &hourly[1], is_cut);
        if (!by_minute) count_sources(words, s, row, next, sides, is_cut);
        keep_peaks(s, PACKETS_A_MINUTE, sides, host, &peaks[0], is_cut), keep_peaks(s, OPENS_A_MINUTE, sides, host, &peaks[1], is_cut);
    }
    if (!is_wide) return;
    Address prefix = end_of(words, s, first, false) >> bits << bits;
    int sides = IPV6 * (words > 2) + HOST_INSIDE * is_inside(s, prefix);
    /* Peaks can't be added, so an open subnet has a record for each minute of the hour, with 1 to 60 for a peer. */
    for (int minute = 0; by_minute && is_open && minute < 60; minute++) {
        Values own = {0};
        for (int hour = 0; hour < HOURS; hour++) ADD(own, hour, minutes[2][60 * hour + minute]);
        keep(s, SUBNET_A_MINUTE, sides, prefix, 1 + minute, &own, true);
    }
    for (size_t at = first; by_minute && at < end; at++)
        raise_peak(&spread, MINUTE(LAST(at)), minutes[2][MINUTE(LAST(at))]), minutes[2][MINUTE(LAST(at))] = 0;
    keep(s, SUBNET_PACKETS, sides, prefix, 0, &whole, is_open);
    if (!is_open) keep_peaks(s, SUBNET_A_MINUTE, sides, prefix, &spread, false);
}

GENERIC void walk(int words, Survey *s, bool by_destination, bool by_minute) {
    int bits = !by_destination ? 0 : words == 2 ? 8 : 80;
    for (size_t first = 0, end; first < s->rows.size; first = end) {
        end = run_end(words, s, first, s->rows.size, false, bits);
        if (by_destination) of_subnet(words, s, first, end, bits, by_minute);
        else of_source(words, s, first, end);
    }
}

static PyObject *py_survey(PyObject *module, PyObject *args) {
    Py_buffer all[8], *keys = all, *counts = all + 1, *more = all + 2, *inside = all + 3, *units = all + 4;
    Py_buffer *records = all + 5, *heaps = all + 6, *cuts = all + 7;
    int words, by_destination, by_minute;
    if (!PyArg_ParseTuple(args, "iy*y*y*y*y*w*w*w*pp", &words, keys, counts, more, inside, units, records, heaps, cuts,
                          &by_destination, &by_minute))
        return NULL;
    Survey s = {{keys->buf, counts->buf, counts->len / 8, more->buf}, inside->buf, units->buf, inside->len / 32,
                heaps->len / (4 * MEASURES * sizeof(Kept)), records->len / sizeof(Record),
                .records = records->buf, .heaps = heaps->buf, .cuts = cuts->buf, .scratch = calloc(1, sizeof(Scratch))};
    bool fits = (words == 2 || words == 5) && keys->len == words * counts->len && more->len == MORE_VALUES * counts->len &&
                units->len == MEASURES * sizeof(Unit) && cuts->len == 8 * SORTS && s.most;
    Py_BEGIN_ALLOW_THREADS
    if (fits && s.scratch && words == 2) walk(2, &s, by_destination, by_minute);
    if (fits && s.scratch && words == 5) walk(5, &s, by_destination, by_minute);
    Py_END_ALLOW_THREADS
    for (int i = 0; i < 8; i++) PyBuffer_Release(all + i);
    if (!s.scratch) return PyErr_NoMemory();
    free(s.scratch);
    return fits || PyErr_BadArgument() ? PyLong_FromSize_t(s.used) : NULL;
}

enum { REQUEST = 1 << 26, RECENT_BITS = 12, TAPS = 1 << 16 };
#define SAME 0.98 /* Taps whose counts of one row agree so well may have seen the same packets. */
#define TAP(word) ((word) >> 5 & (TAPS - 1))

/* The first ten are the first fields of hunt.traffic.Way. */
typedef struct { u64 packets, bytes, opens, accepts, tcp, asking, blind, inside, heaviest, links, repeats[2], taps, listed; } Way;
typedef struct { u64 packets, bytes, is_repeating; } Tap;
typedef struct { u64 service, packets; } Use;
typedef struct {
    uint32_t hours;
    int port, side; /* -1 takes all. */
    Tap *taps;
    Use *uses; /* A service may be listed several times. */
} Wanted;

#define IS_WANTED(word) (wanted.hours >> ((word) & 31) & 1)

/* Compares the taps in each hour of one link's service. Their totals would also agree if each had a half. */
GENERIC void add_repeats(int words, const Survey *s, size_t first, size_t end, Wanted wanted, Way *way) {
    size_t best[32];
    uint32_t seen = 0;
    for (size_t at = first; at < end; at++) {
        int hour = LAST(at) & 31;
        size_t most = seen >> hour & 1 ? best[hour] : at;
        u64 own = s->rows.counts[at], other = s->rows.counts[most];
        best[hour] = own > other || (own == other && BYTES_OF(at) > BYTES_OF(most)) ? at : most;
        seen |= 1u << hour;
    }
    for (size_t at = first; at < end; at++) {
        size_t most = best[LAST(at) & 31];
        if (at == most || !IS_WANTED(LAST(at)) || s->rows.counts[at] < SAME * s->rows.counts[most]) continue;
        way->repeats[0] += s->rows.counts[at], way->repeats[1] += BYTES_OF(at);
        wanted.taps[TAP(LAST(at))].is_repeating = wanted.taps[TAP(LAST(most))].is_repeating = true;
    }
}

GENERIC Way sum_way(int words, const Survey *s, Wanted wanted) {
    Way way = {0};
    Use recent[1 << RECENT_BITS];
    int bits = s->rows.size < 256 ? 4 : RECENT_BITS;
    memset(recent, 0, sizeof(Use) << bits);
    for (size_t at = 0; at < s->rows.size;) {
        Address host = end_of(words, s, at, false), peer = end_of(words, s, at, true);
        bool is_near = is_inside(s, peer);
        size_t end = at + 1;
        while (end < s->rows.size && end_of(words, s, end, true) == peer && end_of(words, s, end, false) == host) end++;
        u64 before = way.packets;
        while (at < end && wanted.side != !is_near) {
            size_t first = at;
            u64 word = LAST(at), asked[2] = {0};
            while (++at < end && LAST(at) >> 21 == word >> 21) continue;
            uint32_t source = SOURCE_PORT(word) - 1, target = TARGET_PORT(word) - 1;
            if (wanted.port >= 0 && source != (uint32_t)wanted.port && target != (uint32_t)wanted.port) continue;
            for (size_t row = first; row < at; row++) {
                if (!IS_WANTED(LAST(row))) continue;
                u64 packets = s->rows.counts[row], tap = TAP(LAST(row)), is_request = is_to_server(word, OPENS_OF(row));
                asked[0] += is_request ? 0 : packets, asked[1] += is_request ? packets : 0;
                way.bytes += BYTES_OF(row), way.opens += OPENS_OF(row), way.accepts += ACCEPTS_OF(row);
                wanted.taps[tap].packets += packets, wanted.taps[tap].bytes += BYTES_OF(row);
                way.taps = tap < way.taps ? way.taps : tap + 1;
            }
            u64 packets = asked[0] + asked[1];
            way.packets += packets, way.asking += asked[1];
            way.tcp += PROTOCOL(word) == TCP ? packets : 0, way.blind += is_blind(word) ? packets : 0;
            for (int is_request = 0; is_request < 2; is_request++) {
                if (!asked[is_request]) continue;
                uint32_t service = REQUEST * is_request | (word >> 55) * PORT_FIELDS | ((source < target ? source : target) + 1);
                Use *own = recent + (service * 0x9E3779B1u >> (32 - bits));
                if (own->service != service && own->packets) wanted.uses[way.listed++] = *own, own->packets = 0;
                own->service = service, own->packets += asked[is_request];
            }
            if (packets && TAP(word) != TAP(LAST(at - 1))) add_repeats(words, s, first, at, wanted, &way);
        }
        u64 packets = way.packets - before;
        way.links += packets > 0, way.inside += is_near ? packets : 0, at = end;
        way.heaviest = packets > way.heaviest ? packets : way.heaviest;
    }
    for (int at = 0; at < 1 << bits; at++)
        if (recent[at].packets) wanted.uses[way.listed++] = recent[at];
    return way;
}

static PyObject *py_sum_way(PyObject *module, PyObject *args) {
    Py_buffer all[7], *keys = all, *counts = all + 1, *more = all + 2, *inside = all + 3, *sums = all + 4;
    Py_buffer *taps = all + 5, *uses = all + 6;
    int words;
    Wanted wanted;
    if (!PyArg_ParseTuple(args, "iy*y*y*y*w*w*w*Iii", &words, keys, counts, more, inside, sums, taps, uses, &wanted.hours,
                          &wanted.port, &wanted.side))
        return NULL;
    Survey s = {{keys->buf, counts->buf, counts->len / 8, more->buf}, inside->buf, .ranges = inside->len / 32};
    bool fits = (words == 2 || words == 5) && keys->len == words * counts->len && more->len == MORE_VALUES * counts->len &&
                sums->len == sizeof(Way) && taps->len == TAPS * sizeof(Tap) && uses->len == 2 * counts->len;
    wanted.taps = taps->buf, wanted.uses = uses->buf;
    Py_BEGIN_ALLOW_THREADS
    if (fits) *(Way *)sums->buf = words == 2 ? sum_way(2, &s, wanted) : sum_way(5, &s, wanted);
    Py_END_ALLOW_THREADS
    for (int i = 0; i < 7; i++) PyBuffer_Release(all + i);
    return fits || PyErr_BadArgument() ? Py_NewRef(Py_None) : NULL;
}

PyMethodDef survey_methods[] = {{"survey", py_survey, METH_VARARGS}, {"sum_way", py_sum_way, METH_VARARGS}, {NULL}};
