// BLAKE3 of whole chunks, so that chunks.c can check one and write it without a turn at the GIL. The `blake3`
// package has no C interface. chunks.c gives every other size to that package.
//
// A chunk whose size is a power of two is a perfect binary tree with leaves of 1 KiB. Each level is hashed
// sixteen nodes at a time, one in each lane of a vector.

#include <stdint.h>
#include <string.h>

#include "codec.h"

#ifdef __x86_64__
#define INLINE static inline __attribute__((always_inline))
#define UNROLLED _Pragma("GCC unroll 16")

enum { LANES = 16, BLOCK_BYTES = 64, LEAF_BYTES = 1024, HASH_BYTES = 32, MAX_CHUNK_BYTES = 2 << 20 };
enum { LEAF_START = 1, LEAF_END = 2, PARENT = 4, ROOT = 8 };

typedef uint32_t Words __attribute__((vector_size(4 * LANES)));

static const uint32_t IV[8] = {0x6A09E667, 0xBB67AE85, 0x3C6EF372, 0xA54FF53A, 0x510E527F, 0x9B05688C, 0x1F83D9AB, 0x5BE0CD19};
static const uint8_t PERMUTATION[16] = {2, 6, 3, 10, 7, 0, 4, 13, 1, 11, 12, 5, 9, 14, 15, 8};

#define ROTATE(x, bits) ((x) >> (bits) | (x) << (32 - (bits)))

// The specification's function G, with the two words of the message at `m`.
INLINE void mix(Words *v, int a, int b, int c, int d, const Words *m) {
    v[a] += v[b] + m[0], v[d] = ROTATE(v[d] ^ v[a], 16), v[c] += v[d], v[b] = ROTATE(v[b] ^ v[c], 12);
    v[a] += v[b] + m[1], v[d] = ROTATE(v[d] ^ v[a], 8), v[c] += v[d], v[b] = ROTATE(v[b] ^ v[c], 7);
}

// Loads a block for each lane, so that `m[i]` holds word i of them all. Four perfect shuffles transpose them.
INLINE void load_blocks(const uint8_t *first, int stride, Words *m) {
    UNROLLED for (int lane = 0; lane < LANES; lane++) memcpy(&m[lane], first + lane * stride, BLOCK_BYTES);
    UNROLLED for (int pass = 0; pass < 4; pass++) {
        Words shuffled[LANES];
        UNROLLED for (int i = 0; i < LANES / 2; i++) {
            shuffled[2 * i] = __builtin_shufflevector(m[i], m[i + 8], 0, 16, 1, 17, 2, 18, 3, 19, 4, 20, 5, 21, 6, 22, 7, 23);
            shuffled[2 * i + 1] = __builtin_shufflevector(m[i], m[i + 8], 8, 24, 9, 25, 10, 26, 11, 27, 12, 28, 13, 29, 14, 30, 15, 31);
        }
        UNROLLED for (int i = 0; i < LANES; i++) m[i] = shuffled[i];
    }
}

// Hashes sixteen neighbouring nodes: leaves numbered from `leaf` if `flags` is 0, and otherwise parents.
// `out` may be `in`.
INLINE void hash_nodes(const uint8_t *in, uint32_t leaf, uint32_t flags, uint8_t *out) {
    const Words zero = {0}, lanes = {0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15};
    int node_bytes = flags ? BLOCK_BYTES : LEAF_BYTES;
    Words v[16], m[16];
    UNROLLED for (int i = 0; i < 8; i++) v[i] = zero + IV[i];
    for (int at = 0; at < node_bytes; at += BLOCK_BYTES) {
        UNROLLED for (int line = 0; line < LANES; line++)
            __builtin_prefetch((const void *)((uintptr_t)in + LANES * (LEAF_BYTES + at) + BLOCK_BYTES * line));
        load_blocks(in + at, node_bytes, m);
        UNROLLED for (int i = 0; i < 4; i++) v[8 + i] = zero + IV[i];
        v[12] = flags ? zero : lanes + leaf;
        v[13] = zero;
        v[14] = zero + (uint32_t)BLOCK_BYTES;
        v[15] = zero + (flags ? flags : (at == 0) * LEAF_START | (at == LEAF_BYTES - BLOCK_BYTES) * LEAF_END);
        UNROLLED for (int round = 0; round < 7; round++) {
            UNROLLED for (int i = 0; i < 4; i++) mix(v, i, 4 + i, 8 + i, 12 + i, m + 2 * i);
            UNROLLED for (int i = 0; i < 4; i++) mix(v, i, 4 + (i + 1) % 4, 8 + (i + 2) % 4, 12 + (i + 3) % 4, m + 8 + 2 * i);
            Words permuted[16];
            UNROLLED for (int i = 0; i < 16; i++) permuted[i] = m[PERMUTATION[i]];
            UNROLLED for (int i = 0; i < 16; i++) m[i] = permuted[i];
        }
        UNROLLED for (int i = 0; i < 8; i++) v[i] ^= v[8 + i];
    }
    uint32_t words[8][LANES];
    memcpy(words, v, sizeof words);
    for (int lane = 0; lane < LANES; lane++)
        for (int i = 0; i < 8; i++) memcpy(out + HASH_BYTES * lane + 4 * i, &words[i][lane], 4);
}

INLINE void hash_chunk(const uint8_t *chunk, int64_t size, uint8_t *hash) {
    uint8_t level[MAX_CHUNK_BYTES / LEAF_BYTES * HASH_BYTES];
    int count = size / LEAF_BYTES;
    for (int i = 0; i < count; i += LANES) hash_nodes(chunk + i * LEAF_BYTES, i, 0, level + i * HASH_BYTES);
    // Near the root, the lanes beyond the last parent hash what an earlier level left, and are not used.
    while ((count /= 2))
        for (int i = 0; i < count; i += LANES)
            hash_nodes(level + i * BLOCK_BYTES, 0, count == 1 ? PARENT | ROOT : PARENT, level + i * HASH_BYTES);
    memcpy(hash, level, HASH_BYTES);
}

__attribute__((target("avx2"))) static void hash_avx2(const uint8_t *chunk, int64_t size, uint8_t *hash) {
    hash_chunk(chunk, size, hash);
}

__attribute__((target("avx512f,avx512vl"))) static void hash_avx512(const uint8_t *chunk, int64_t size, uint8_t *hash) {
    hash_chunk(chunk, size, hash);
}
#endif

// Returns 1 if it has filled `hash`, or 0 if this size or processor is for the package.
int64_t hash_whole_chunk(int64_t instructions, const uint8_t *chunk, int64_t size, uint8_t *hash) {
#ifdef __x86_64__
    if (instructions == CODEC_PORTABLE) return 0;
    if (size < 2 * LANES * LEAF_BYTES || size > MAX_CHUNK_BYTES || size & (size - 1)) return 0;
    (instructions == CODEC_AVX512 ? hash_avx512 : hash_avx2)(chunk, size, hash);
    return 1;
#else
    (void)instructions, (void)chunk, (void)size, (void)hash;
    return 0;
#endif
}
