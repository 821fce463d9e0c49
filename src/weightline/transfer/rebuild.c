// The functions that rebuild.h describes. No input is trusted: nothing is written before it has passed its hash.

#define _GNU_SOURCE
#include "rebuild.h"

#include <errno.h>
#include <fcntl.h>
#include <string.h>
#include <unistd.h>

// The most records for one chunk. Hops that each scatter the tensors anew would multiply the work.
enum { EFFORT = MOST_HOPS * MOST_HOPS };

static bool read_file(const Input *input, int64_t offset, int64_t length, uint8_t *into) {
    int descriptor = open(input->path, O_RDONLY | O_CLOEXEC | O_NONBLOCK);
    if (descriptor < 0) descriptor = open(input->later_path, O_RDONLY | O_CLOEXEC | O_NONBLOCK);
    if (descriptor < 0) return false;
    while (length) {
        ssize_t count = pread(descriptor, into, length, offset);
        if (count > 0) into += count, offset += count, length -= count;
        else if (!count || errno != EINTR) break;
    }
    close(descriptor);
    return !length;
}

static const Stretch *stretch_at(const Input *input, int64_t offset) {
    const Stretch *found = input->stretches;
    for (int64_t count = input->stretch_count; count > 1; count -= count / 2)
        if (found[count / 2].start <= offset) found += count / 2;
    return found;
}

static bool fill(Rebuilder *rebuilder, const Input *input, int64_t offset, int64_t length, uint8_t *into, int hop);

static bool make_chunk(Rebuilder *rebuilder, const Input *input, int64_t index, uint8_t *into, int hop) {
    int64_t start = index * input->chunk_bytes, end = least(start + input->chunk_bytes, input->bytes);
    if (--rebuilder->effort < 0) return false;
    const Stretch *stretch = stretch_at(input, start);
    for (int64_t at = start, stop; at < end; at = stop, stretch++) {
        stop = least(end, stretch[1].start);
        if (!fill(rebuilder, stretch->from, stretch->offset + at - stretch->start, stop - at, into + (at - start), hop + 1))
            return false;
    }
    uint8_t *record = rebuilder->room + MOST_HOPS * rebuilder->slot_bytes;
    int64_t length = input->records[index + 1] - input->records[index];
    return read_file(input, input->records[index], length, record) &&
           !delta_apply(rebuilder->instructions, rebuilder->scratch, into, record, length, into, end - start);
}

// A release in the middle of a chain is neither hashed nor written. Where its chunks line up with the next one's, all
// hops work on one buffer. Elsewhere its last chunk waits in the hop's slot, since the next range begins in it.
static bool fill(Rebuilder *rebuilder, const Input *input, int64_t offset, int64_t length, uint8_t *into, int hop) {
    if (!input) return memset(into, 0, length), true;
    if (!input->records) return read_file(input, offset, length, into);
    if (hop >= MOST_HOPS) return false;
    uint8_t *slot = rebuilder->room + hop * rebuilder->slot_bytes;
    for (int64_t count; length; into += count, offset += count, length -= count) {
        int64_t index = offset / input->chunk_bytes, start = index * input->chunk_bytes;
        int64_t size = least(input->chunk_bytes, input->bytes - start);
        if ((count = least(length, start + size - offset)) == size) {
            if (!make_chunk(rebuilder, input, index, into, hop)) return false;
            continue;
        }
        if (rebuilder->in_slot[hop].of != input || rebuilder->in_slot[hop].index != index) {
            rebuilder->in_slot[hop].of = NULL;
            if (!make_chunk(rebuilder, input, index, slot, hop)) return false;
            rebuilder->in_slot[hop].of = input, rebuilder->in_slot[hop].index = index;
        }
        memcpy(into, slot + (offset - start), count);
    }
    return true;
}

int64_t rebuilder_run(Rebuilder *rebuilder, File *file, const Place *place, const Input *input, int64_t first, int64_t end) {
    for (int64_t index = first, taken_until = 0; index < end; index++) {
        rebuilder->effort = EFFORT;
        if (!make_chunk(rebuilder, input, index, rebuilder->room, 0)) continue;
        if (!piece_matches(rebuilder->instructions, file, index, rebuilder->room)) continue;
        if (index >= taken_until) taken_until = pages_take(&rebuilder->pages, file, place, index, end, file->bytes);
        int64_t error = pages_write(&rebuilder->pages, file, place, index, rebuilder->room);
        if (error) return error;
        file->held[index] = true;
        exchange_announce(rebuilder->exchange, file->digest, index, NULL);
    }
    sleep_until(cores_reserve(rebuilder->cores, &rebuilder->paid_s));
    return 0;
}

void rebuilder_close(Rebuilder *rebuilder) { pages_close(&rebuilder->pages); }
