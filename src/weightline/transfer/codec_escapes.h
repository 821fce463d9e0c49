// The two steps of codec.c that a compiler cannot vectorise, once for each instruction set.
//
// A tier gives each symbol a code: its place in a table of three, or ESCAPE. Both steps work on one strip, and
// return how many escapes it has. They may touch up to SLACK bytes after the last escape.
//   collect: appends the symbols whose code is ESCAPE to `escapes`.
//   restore: turns codes back into symbols, taking the next of `escapes` for each ESCAPE.

#include <stdint.h>

enum { STRIP = 512, ESCAPE = 3, SLACK = 64 };

typedef int Collect(const uint8_t *symbols, const uint8_t *codes, uint8_t *escapes);
typedef int Restore(const uint8_t *codes, uint32_t table, const uint8_t *escapes, uint8_t *symbols);

static inline int collect_portable(const uint8_t *symbols, const uint8_t *codes, uint8_t *escapes) {
    int count = 0;
    for (int i = 0; i < STRIP; i++) {
        escapes[count] = symbols[i];
        count += codes[i] == ESCAPE;
    }
    return count;
}

static inline int restore_portable(const uint8_t *codes, uint32_t table, const uint8_t *escapes, uint8_t *symbols) {
    int count = 0;
    for (int i = 0; i < STRIP; i++) {
        // The next escape is the table's fourth entry, which spares a branch that could not be predicted.
        symbols[i] = (table | (uint32_t)escapes[count] << 24) >> 8 * codes[i];
        count += codes[i] == ESCAPE;
    }
    return count;
}

#ifdef __x86_64__
#include <immintrin.h>

#define AVX2 __attribute__((target("avx2,popcnt")))
#define AVX512 __attribute__((target("avx512f,avx512bw,avx512vl,avx512vbmi,avx512vbmi2,popcnt")))

// AVX2 cannot compress or expand bytes, so it shuffles eight at a time. These hold the shuffle for each mask.
static uint64_t compressing[256], expanding[256];

__attribute__((constructor)) static void fill_shuffles(void) {
    for (int mask = 0; mask < 256; mask++)
        for (uint64_t place = 0, rank = 0; place < 8; place++)
            if (mask >> place & 1) {
                compressing[mask] |= place << 8 * rank;
                expanding[mask] |= rank++ << 8 * place;
            }
}

AVX2 static inline __m256i escapes_among(__m256i codes) { return _mm256_cmpeq_epi8(codes, _mm256_set1_epi8(ESCAPE)); }

AVX2 static inline int collect_avx2(const uint8_t *symbols, const uint8_t *codes, uint8_t *escapes) {
    uint8_t *next = escapes;
#pragma GCC unroll 16
    for (int i = 0; i < STRIP; i += 32) {
        uint32_t mask = _mm256_movemask_epi8(escapes_among(_mm256_loadu_si256((const void *)(codes + i))));
        for (int k = 0; k < 32; k += 8) {
            uint8_t eight = mask >> k;
            _mm_storeu_si64(next, _mm_shuffle_epi8(_mm_loadu_si64(symbols + i + k), _mm_loadu_si64(compressing + eight)));
            next += __builtin_popcount(eight);
        }
    }
    return next - escapes;
}

// The shuffle that spreads escapes over sixteen places: the second eight begin where the first end.
AVX2 static inline __m128i expanding_sixteen(uint16_t mask) {
    uint8_t low = mask;
    return _mm_set_epi64x(expanding[mask >> 8] + __builtin_popcount(low) * 0x0101010101010101, expanding[low]);
}

AVX2 static inline int restore_avx2(const uint8_t *codes, uint32_t table, const uint8_t *escapes, uint8_t *symbols) {
    const uint8_t *next = escapes;
#pragma GCC unroll 16
    for (int i = 0; i < STRIP; i += 32) {
        __m256i code = _mm256_loadu_si256((const void *)(codes + i)), escaped = escapes_among(code);
        uint32_t mask = _mm256_movemask_epi8(escaped);
        __m256i waiting = _mm256_loadu2_m128i((const void *)(next + __builtin_popcount(mask & 0xffff)), (const void *)next);
        __m256i spread = _mm256_shuffle_epi8(waiting, _mm256_set_m128i(expanding_sixteen(mask >> 16), expanding_sixteen(mask)));
        __m256i listed = _mm256_shuffle_epi8(_mm256_set1_epi32(table), code);
        _mm256_storeu_si256((void *)(symbols + i), _mm256_blendv_epi8(listed, spread, escaped));
        next += __builtin_popcount(mask);
    }
    return next - escapes;
}

// AMD's processors compress into memory and expand from it very slowly. This keeps the compiler from joining
// either to its store or load.
AVX512 static inline __m512i in_register(__m512i value) {
    __asm__("" : "+v"(value));
    return value;
}

AVX512 static inline int collect_avx512(const uint8_t *symbols, const uint8_t *codes, uint8_t *escapes) {
    uint8_t *next = escapes;
#pragma GCC unroll 16
    for (int i = 0; i < STRIP; i += 64) {
        __mmask64 escaped = _mm512_cmpeq_epi8_mask(_mm512_loadu_si512(codes + i), _mm512_set1_epi8(ESCAPE));
        _mm512_storeu_si512(next, in_register(_mm512_maskz_compress_epi8(escaped, _mm512_loadu_si512(symbols + i))));
        next += __builtin_popcountll(escaped);
    }
    return next - escapes;
}

AVX512 static inline int restore_avx512(const uint8_t *codes, uint32_t table, const uint8_t *escapes, uint8_t *symbols) {
    const uint8_t *next = escapes;
#pragma GCC unroll 16
    for (int i = 0; i < STRIP; i += 64) {
        __m512i code = _mm512_loadu_si512(codes + i);
        __mmask64 escaped = _mm512_cmpeq_epi8_mask(code, _mm512_set1_epi8(ESCAPE));
        __m512i listed = _mm512_shuffle_epi8(_mm512_set1_epi32(table), code);
        _mm512_storeu_si512(symbols + i, _mm512_mask_expand_epi8(listed, escaped, in_register(_mm512_loadu_si512(next))));
        next += __builtin_popcountll(escaped);
    }
    return next - escapes;
}
#endif
