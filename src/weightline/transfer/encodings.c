// The functions that encodings.h describes.

#include "encodings.h"

#include <stddef.h>

#include "codec.h"

enum {
    LEAST_GAIN = 50,    // A chunk must shrink by one part in so many. Less does not pay for unpacking it.
    PATIENCE = 8,       // After so many of a file's chunks in a row have not,
    SAMPLE_EVERY = 13,  // only one in so many is tried. It is prime, since layers repeat.
};

const uint8_t *decode(int64_t instructions, Body body, uint8_t *room, int64_t size) {
    switch (body.encoding) {
    case PLAIN: return body.size == size ? body.bytes : NULL;
    case EXPONENT_TIERS: return codec_unpack(instructions, body.bytes, body.size, room, size) ? NULL : room;
    default: return NULL;
    }
}

Body encode(int64_t instructions, Body body, int64_t accepted, uint8_t *room, Sampler *sampler) {
    if (body.encoding != PLAIN || !(accepted >> EXPONENT_TIERS & 1)) return body;
    int64_t size = codec_pack(instructions, body.bytes, body.size, room, body.size - 1 - body.size / LEAST_GAIN);
    if (!size) return body;
    sampler->misses = 0;
    return (Body){room, size, EXPONENT_TIERS};
}

bool is_worth_encoding(Sampler *sampler, const void *file, int64_t accepted) {
    if (sampler->file != file) *sampler = (Sampler){file, 0};
    int64_t misses = sampler->misses++;
    return accepted >> EXPONENT_TIERS & 1 && (misses < PATIENCE || misses % SAMPLE_EVERY == 0);
}
