/* A map: sorted keys with two values each, packed so that it can be searched without being decoded.
 *
 * Its entries lie in groups of GROUP. First comes each group's first key, then each group's place, and then the
 * groups. A group is a checksum, a byte for each column's width, and the columns, which are the key's words and the
 * values. A checksum also covers the group's first key and the next one's, so a search that ends between those two
 * is right whatever it read on its way there. */
#include "matrix.h"

enum { GROUP = 32, VALUES = 2, MOST_COLUMNS = 4 + VALUES, GROUP_HEAD = 16, MAX_RUNS = 32 };

typedef struct {
    uint8_t *data;
    size_t size, entries;
    u64 seed;
    size_t reached; /* The group in which the last search ended. */
} Map;

/* New cells of one section, the maps of the runs before them with the newest first, and room for one more run. */
typedef struct {
    Run cells;
    Map old_cells[MAX_RUNS], old_rows[MAX_RUNS], new_cells, new_rows;
    size_t runs;
    Outline *changes;
} Growth;

GENERIC size_t groups_of(size_t entries) { return entries / GROUP + (entries % GROUP > 0); }
GENERIC size_t directory_bytes(int words, size_t groups) { return 8 * (groups * words + groups / 2 + 1); }
/* Enough for any map of so many entries. Fields move a word at a time, so a spare word follows the last. */
GENERIC size_t map_room(int words, size_t entries) {
    size_t groups = groups_of(entries);
    return directory_bytes(words, groups) + groups * (GROUP_HEAD + 8 * GROUP * (words + VALUES)) + 8;
}

#pragma GCC visibility push(hidden)
int64_t grow_index(int words, Growth *job);
int64_t overlay_maps(int words, const Map *older, const Map *newer, Map *out);
#pragma GCC visibility pop
