// Feeds the delta codec random pairs and damaged records, in buffers of the exact size, for the sanitizers to watch.
//
//     fuzz_delta SEED ROUNDS
//
// It prints how many pairs gave short records, and how many damaged records were refused.

#include <stdio.h>
#include <stdlib.h>
#include <string.h>

#include "codec.h"
#include "delta.h"

#define REQUIRE(condition) \
    if (!(condition)) fprintf(stderr, "line %d: %s\n", __LINE__, #condition), abort()

static int64_t below(int64_t limit) { return limit > 0 ? random() % limit : 0; }

static uint8_t *copy_of(const uint8_t *bytes, int64_t size) { return memcpy(malloc(size), bytes, size); }

static void fill_pair(uint8_t *base, uint8_t *target, int64_t size) {
    int width = 1 + below(2), exponents = 1 << below(8), one_in = 1 << below(11), longest = 1 << below(17);
    for (int64_t at = 0; at < size; at++) base[at] = at % 2 ? 60 + below(exponents) : random();
    memcpy(target, base, size);
    for (int64_t at = below(2) ? below(2) : below(size); at + width <= size; at += width * (1 + below(2 * one_in - 1))) {
        uint16_t value = 0;
        memcpy(&value, base + at, width);
        value += (below(2) ? 1 : -1) * (1 + below(below(4) || one_in == 1 ? longest : 1));
        memcpy(target + at, &value, width);
    }
}

static void damage(uint8_t *record, int64_t length) {
    for (int left = length ? 1 + below(3) : 0; left; left--) {
        int64_t at = below(below(2) && length > 24 ? 24 : length), run = 1 + below(length - at);
        if (below(4)) record[at] ^= 1 << below(8);
        else if (below(2)) memset(record + at, -below(2), run);
        else while (run--) record[at++] = random();
    }
}

int main(int count, char **words) {
    REQUIRE(count == 3);
    srandom(atoi(words[1]));
    DeltaScratch *scratch = memset(malloc(delta_scratch_bytes()), 0xa5, delta_scratch_bytes());
    int64_t short_ones = 0, refused = 0, fastest = codec_fastest();
    for (int round = atoi(words[2]); round; round--) {
        int64_t size = below(25) ? below(2 << below(15)) : (256 << 10) - 2 + below(2 << below(12));
        uint8_t *base = malloc(size), *target = malloc(size), *room = malloc(delta_room(size)), *rebuilt = malloc(size);
        fill_pair(base, target, size);
        int64_t length = delta_make(CODEC_PORTABLE, scratch, base, target, size, room);
        uint8_t *record = copy_of(room, length);
        short_ones += length < size / 2;
        for (int64_t instructions = CODEC_PORTABLE; instructions <= fastest; instructions++) {
            REQUIRE(delta_make(instructions, scratch, base, target, size, room) == length && !memcmp(room, record, length));
            REQUIRE(delta_gives(instructions, scratch, base, record, length, target, size));
            uint8_t *from = below(2) ? memcpy(rebuilt, base, size) : (memset(rebuilt, 7, size), base);
            REQUIRE(!delta_apply(instructions, scratch, from, record, length, rebuilt, size) && !memcmp(rebuilt, target, size));
        }
        for (int attempt = 0; attempt < 20; attempt++) {
            int64_t kept = below(5) ? length : below(length), skipped = below(5) ? 0 : below(size);
            uint8_t *damaged = copy_of(record, kept), *from = below(4) ? base : target;
            if (below(8)) damage(damaged, kept);
            refused += !!delta_apply(below(fastest + 1), scratch, from + skipped, damaged, kept, rebuilt + skipped, size - skipped);
            free(damaged);
        }
        free(base), free(target), free(room), free(rebuilt), free(record);
    }
    free(scratch);
    printf("%ld %ld\n", (long)short_ones, (long)refused);
}
