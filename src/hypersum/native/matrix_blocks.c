/* Stored blocks to their sum's blocks. A cell is unpacked, added, outlined and packed while it is in cache. */
#include "matrix.h"

/* Pack the blocks that `*cells` fills, and if `last` also the rest. Leaves what is over in `*cells`.
 * Returns MORE if it has to stop, since the plan or the room has run out. */
int64_t pack_planned(int words, Run *cells, bool last, Packing *out, Outline *summary) {
    for (; cells->size && (last || cells->size >= out->plan->cells); out->plan++) {
        Run block = slice(words, *cells, 0, least(cells->size, out->plan->cells));
        size_t tags = words * (block.size - 1), widths = (block.size + 1) / 2;
        write_key(words, block.keys, out->plan->first);
        size_t most = block.size * (9 * words + 10) + SLACK + (block.more ? 46 * block.size + ROW_SLACK : 0);
        if (!block.size || out->room.size < most) return MORE;
        if (summary && !outline(words, block, summary)) return TOTAL_OVERFLOWED;
        uint8_t *at = out->room.data;
        out->plan->size = block.more
                              ? pack_rows(words, block, at)
                              : tags + widths + pack_block(words, block, (Streams){at, at + tags, at + tags + widths});
        out->plan->cells = block.size;
        write_key(words, block.keys + words * (block.size - 1), out->plan->last);
        out->room = (Bytes){at + out->plan->size, out->room.size - out->plan->size};
        *cells = slice(words, *cells, block.size, cells->size);
    }
    return 0;
}

/* Returns how many cells it has written. */
static int64_t unpack_checked(int words, const Stored *block, Run out) {
    if (block->rows.bits.data && !out.more) return unpack_links(words, block, out);
    bool read =
        out.more ? unpack_rows(words, &block->rows, out) : unpack_block(words, block->streams, block->bit_bytes, out);
    return read && is_as_named(words, out, block) ? (int64_t)out.size : MALFORMED;
}

int64_t sum_blocks(int words, const Summing *job, Input *inputs, size_t count, Packing *out) {
    size_t held = 0; /* Cells at the start of `job->sum`. */
    for (bool ended = false; !ended;) {
        /* No block still to come has a key below the last of its input's window, so cells up to `bound` are final. */
        const u64 *bound = NULL;
        for (Input *input = inputs; input < inputs + count; input++) {
            for (; !input->left.size && input->next < input->end; input->next++) {
                Run cells = slice(words, input->window, 0, input->next->cells);
                int64_t size = unpack_checked(words, input->next, cells);
                if (size < 0) return size;
                size_t to = locate(words, cells.keys, size, job->hi);
                input->left = slice(words, cells, locate(words, cells.keys, to, job->lo), to);
            }
            if (!input->left.size) continue;
            const u64 *last = input->left.keys + words * (input->left.size - 1);
            if (!bound || less(words, last, bound)) bound = last;
        }
        Run parts[MAX_INPUTS], end = slice(words, job->sum, held, held);
        size_t filled = 0;
        for (Input *input = inputs; input < inputs + count; input++) {
            Run left = input->left;
            size_t to = FOR_WIDTH(position, words, left.keys, left.size, bound);
            to += to < left.size && !less(words, bound, left.keys + words * to);
            if (to) parts[filled++] = slice(words, left, 0, to), input->left = slice(words, left, to, left.size);
        }
        int64_t added = filled == 1 ? copy(words, *parts, end) : 0;
        if (filled > 1) added = add_parts(words, parts, filled, end, job->spare);
        if (added == OVERFLOWED) return OVERFLOWED;
        held += added, ended = !filled;
        Run cells = slice(words, job->sum, 0, held);
        if (!out && job->summary && !outline(words, cells, job->summary)) return TOTAL_OVERFLOWED;
        if (!out && job->summary) held = 0;
        if (!out) continue;
        int64_t stopped = pack_planned(words, &cells, ended, out, job->summary);
        if (stopped) return stopped;
        if (cells.size < held) held = copy(words, cells, job->sum);
    }
    return held;
}
