// BLAKE3 of whole chunks, with AVX2 or AVX-512. The `blake3` package has no C interface, and hashes.zig, which takes
// every other size and processor, is several times slower.
//
// A chunk whose size is a power of two is a perfect binary tree with leaves of 1 KiB. Each level is hashed
// eight or sixteen nodes at a time, one in each lane of a vector.

#include <stdint.h>
#include <string.h>

#include "codec.h"

#ifdef __x86_64__
#define INLINE static inline __attribute__((always_inline))
#define UNROLLED _Pragma("GCC unroll 16")

enum { BLOCK_BYTES = 64, LEAF_BYTES = 1024, HASH_BYTES = 32, MIN_CHUNK_BYTES = 32 << 10, MAX_CHUNK_BYTES = 2 << 20 };
enum { LEAF_START = 1, LEAF_END = 2, PARENT = 4, ROOT = 8 };

typedef uint32_t Words4 __attribute__((vector_size(16)));
typedef uint32_t Words8 __attribute__((vector_size(32)));
typedef uint32_t Words16 __attribute__((vector_size(64)));

static const uint32_t IV[8] = {0x6A09E667, 0xBB67AE85, 0x3C6EF372, 0xA54FF53A, 0x510E527F, 0x9B05688C, 0x1F83D9AB, 0x5BE0CD19};
static const uint8_t PERMUTATION[16] = {2, 6, 3, 10, 7, 0, 4, 13, 1, 11, 12, 5, 9, 14, 15, 8};

#define ROTATE(x, bits) ((x) >> (bits) | (x) << (32 - (bits)))

// Each `load_blocks` loads a block for each lane, so that `m[i]` holds word i of them all.

// Lanes i and i + 4 are loaded side by side, since AVX2 shuffles quickly only within the halves of a vector.
INLINE void load_blocks_8(const uint8_t *first, int stride, Words8 *m) {
    UNROLLED for (int quarter = 0; quarter < 4; quarter++) {
        Words8 rows[4], pairs[4];
        UNROLLED for (int i = 0; i < 4; i++) {
            Words4 low, high;
            memcpy(&low, first + i * stride + 16 * quarter, 16);
            memcpy(&high, first + (i + 4) * stride + 16 * quarter, 16);
            rows[i] = __builtin_shufflevector(low, high, 0, 1, 2, 3, 4, 5, 6, 7);
        }
        UNROLLED for (int i = 0; i < 2; i++) {
            pairs[i] = __builtin_shufflevector(rows[2 * i], rows[2 * i + 1], 0, 8, 1, 9, 4, 12, 5, 13);
            pairs[i + 2] = __builtin_shufflevector(rows[2 * i], rows[2 * i + 1], 2, 10, 3, 11, 6, 14, 7, 15);
        }
        UNROLLED for (int i = 0; i < 4; i += 2) {
            m[4 * quarter + i] = __builtin_shufflevector(pairs[i], pairs[i + 1], 0, 1, 8, 9, 4, 5, 12, 13);
            m[4 * quarter + i + 1] = __builtin_shufflevector(pairs[i], pairs[i + 1], 2, 3, 10, 11, 6, 7, 14, 15);
        }
    }
}

// Four perfect shuffles transpose the blocks.
INLINE void load_blocks_16(const uint8_t *first, int stride, Words16 *m) {
    UNROLLED for (int lane = 0; lane < 16; lane++) memcpy(&m[lane], first + lane * stride, BLOCK_BYTES);
    UNROLLED for (int pass = 0; pass < 4; pass++) {
        Words16 shuffled[16];
        UNROLLED for (int i = 0; i < 8; i++) {
            shuffled[2 * i] = __builtin_shufflevector(m[i], m[i + 8], 0, 16, 1, 17, 2, 18, 3, 19, 4, 20, 5, 21, 6, 22, 7, 23);
            shuffled[2 * i + 1] = __builtin_shufflevector(m[i], m[i + 8], 8, 24, 9, 25, 10, 26, 11, 27, 12, 28, 13, 29, 14, 30, 15, 31);
        }
        UNROLLED for (int i = 0; i < 16; i++) m[i] = shuffled[i];
    }
}

#define LANES 8
#define Words Words8
#define TARGET __attribute__((target("avx2")))
#define NAMED(name) name##_8
#include "hashes_tree.h"

#define LANES 16
#define Words Words16
#define TARGET __attribute__((target("avx512f,avx512vl")))
#define NAMED(name) name##_16
#include "hashes_tree.h"
#endif

void hash_any_size(const uint8_t *bytes, size_t size, uint8_t *hash);

void hash_piece(int64_t instructions, const uint8_t *bytes, int64_t size, uint8_t *hash) {
#ifdef __x86_64__
    if (instructions != CODEC_PORTABLE && size >= MIN_CHUNK_BYTES && size <= MAX_CHUNK_BYTES && !(size & (size - 1)))
        return (instructions == CODEC_AVX512 ? hash_chunk_16 : hash_chunk_8)(bytes, size, hash);
#endif
    (void)instructions;
    hash_any_size(bytes, size, hash);
}
