// Makes the records of many chunks in one call: it reads and verifies the base, codes each chunk, and tries its record.
// Taking Python's lock between those steps cost a third as much as the steps. delta_batch.py has the same fields.

#include <errno.h>
#include <string.h>
#include <unistd.h>

#include "chunks.h"
#include "delta.h"

void hash_piece(int64_t instructions, const uint8_t *bytes, int64_t size, uint8_t *hash);

// A range of one of the base's chunks, which lies at `bytes`, or else in a file. Without a hash, it is zeros.
typedef struct {
    int64_t start, length;
    const uint8_t *hash, *bytes;
    int64_t size, descriptor, offset;
} Excerpt;

enum { MADE = -1, FAILED_TRIAL = -2 };

static const uint8_t *verified(int64_t instructions, const Excerpt *excerpt, uint8_t *room) {
    uint8_t hash[HASH_BYTES];
    for (int64_t done = 0; !excerpt->bytes && done < excerpt->size;) {
        ssize_t count = pread(excerpt->descriptor, room + done, excerpt->size - done, excerpt->offset + done);
        if (count > 0) done += count;
        else if (!count || errno != EINTR) return NULL;
    }
    const uint8_t *chunk = excerpt->bytes ? excerpt->bytes : room;
    hash_piece(instructions, chunk, excerpt->size, hash);
    return memcmp(hash, excerpt->hash, HASH_BYTES) ? NULL : chunk;
}

// The excerpts cover `target` in order, and none spans two of its chunks. `room` holds one of those and one of the base's.
// Each record's length goes to `lengths`. Returns MADE, FAILED_TRIAL, or the number of an excerpt whose chunk is wrong.
int64_t delta_make_batch(int64_t instructions, DeltaScratch *scratch, const Excerpt *excerpts, const uint8_t *target, int64_t size,
                         int64_t chunk_bytes, uint8_t *room, uint8_t *records, int64_t *lengths) {
    const uint8_t *chunk = NULL, *its_hash = NULL;
    for (const Excerpt *next = excerpts; size > 0; size -= chunk_bytes, target += chunk_bytes, records += *lengths++) {
        const uint8_t *base = room;
        chunk_bytes = least(size, chunk_bytes);
        for (int64_t joined = 0; joined < chunk_bytes; joined += next++->length) {
            if (next->hash && next->hash != its_hash) {
                if (!(chunk = verified(instructions, next, room + chunk_bytes))) return next - excerpts;
                its_hash = next->hash;
            }
            if (!next->hash) memset(room + joined, 0, next->length);
            else if (next->length < chunk_bytes) memcpy(room + joined, chunk + next->start, next->length);
            else base = chunk + next->start;
        }
        *lengths = delta_make(instructions, scratch, base, target, chunk_bytes, records);
        if (!delta_gives(instructions, scratch, base, records, *lengths, target, chunk_bytes)) return FAILED_TRIAL;
    }
    return MADE;
}
