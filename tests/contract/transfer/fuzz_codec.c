// Feeds the codec random weights and damaged frames, in buffers of the exact size, for the sanitizers to watch.
// Usage: fuzz_codec SEED ROUNDS. It prints how many chunks packed, and how many damaged frames were refused.

#include <assert.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

#include "codec.h"

static long below(long limit) { return random() % limit; }

// Stretches of random bytes, and of numbers of any width whose top bytes take few values.
static void fill(uint8_t *plain, long size) {
    for (long at = 0; at < size;) {
        long end = at + 1 + below(below(2) ? size : 2 * size), width = below(5), spread = 1 + below(6), base = random();
        for (; at < size && at < end; at++) {
            long step = __builtin_ctzl(random() | 1 << 20) * spread / 2;
            plain[at] = width && at % width == base % width ? ((base + step) & 127) | below(2) << 7 : random();
        }
    }
}

int main(int count, char **words) {
    assert(count == 3);
    srandom(atoi(words[1]));
    long packed_chunks = 0, refused = 0;
    for (int round = atoi(words[2]); round--;) {
        long size = below(4) ? 1 + below(40000) : 1 + below(900000), room = below(4) ? size : below(size);
        uint8_t *plain = malloc(size), *first = malloc(room), *again = malloc(room), *out = malloc(size);
        fill(plain, size);
        long length = codec_pack(CODEC_PORTABLE, plain, size, first, room);
        assert(length <= room);
        packed_chunks += length > 0;
        for (int instructions = 0; instructions <= codec_fastest(); instructions++) {
            assert(codec_pack(instructions, plain, size, again, room) == length && !memcmp(first, again, length));
            if (!length) continue;
            assert(!codec_unpack(instructions, first, length, out, size) && !memcmp(plain, out, size));
            for (int damage = 0; damage < 20; damage++) {
                long cut = below(4) ? length : below(length + 1), asked = below(8) ? size : below(2 * size);
                uint8_t *bad = memcpy(malloc(cut), first, cut), *into = malloc(asked);
                for (int flips = below(4); cut && flips--;) bad[below(below(2) && cut > 52 ? 52 : cut)] = below(2) ? random() : below(5);
                if (cut && !below(8)) memset(bad + cut / 8, 0xff, cut - cut / 8);  // Every code is an escape.
                refused += codec_unpack(instructions, bad, cut, into, asked) != 0;
                free(bad), free(into);
            }
        }
        free(plain), free(first), free(again), free(out);
    }
    printf("%ld %ld\n", packed_chunks, refused);
}
