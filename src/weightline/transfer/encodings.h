// The forms in which a chunk can travel. frames.py names them, in the same order.
//
// An encoding only shortens the journey: what it decodes to is trusted no more than plain bytes are. A new one needs
// a number here, a case in `decode` and a name. Relays then pass it on to the peers that have named it.

#pragma once
#include <stdbool.h>
#include <stdint.h>

enum { PLAIN, EXPONENT_TIERS, ENCODINGS };

typedef struct {
    const uint8_t *bytes;
    int64_t size;
    int encoding;
} Body;

// Remembers whether a file's chunks have been shrinking, so that files that do not cost little.
typedef struct {
    const void *file;
    int64_t misses;
} Sampler;

// The `size` plain bytes, in `room` unless the body is plain. NULL if it is malformed; it may hold anything.
const uint8_t *decode(int64_t instructions, Body body, uint8_t *room, int64_t size);

// The body itself, or a shorter one in `room` if it is plain and packs. `accepted` has a bit for each encoding.
Body encode(int64_t instructions, Body body, int64_t accepted, uint8_t *room, Sampler *sampler);

// Whether to try `encode` on that file's next chunk.
bool is_worth_encoding(Sampler *sampler, const void *file, int64_t accepted);
