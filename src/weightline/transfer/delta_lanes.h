// What delta.c does to a row of 64 values at once, for each instruction set. A mask has a bit for each value.

#pragma once
#include "delta_bits.h"

enum { ROW = 64, CLASSES = 6 };

#define EACH(index, count) _Pragma("GCC unroll 8") for (int index = 0; index < (count); index++)
#define EACH_ROW(row, rows) _Pragma("GCC unroll 4") for (size_t row = 0; row < (rows); row++)

typedef struct {
    uint64_t (*differing)(const uint8_t *one, const uint8_t *other, int width);
    // For each class but the last, the values whose keys are at most its top.
    void (*up_to)(const uint8_t *row, const uint8_t *tops, uint64_t *masks, int width);
    // Packs the bits under the mask together, and the reverse.
    uint64_t (*gather)(uint64_t bits, uint64_t mask);
    uint64_t (*scatter)(uint64_t bits, uint64_t mask);
    // Appends the numbers of the set bits, counted from `first`, and returns the list's end. It may write beyond that.
    uint32_t *(*list_bits)(uint32_t *list, uint64_t bits, uint32_t first);
} Lanes;

INLINE uint32_t value_at(const uint8_t *values, size_t index, int width) {
    uint16_t value;
    if (width == 1) return values[index];
    memcpy(&value, values + 2 * index, 2);
    return value;
}

// The bits below the sign, which order any kind of float by its size.
INLINE uint8_t key_of(uint32_t value, int width) { return width == 2 ? value >> 7 : value & 127; }

INLINE uint64_t mask_of(const uint8_t *flags) {
    uint64_t mask = 0, eight;
    EACH(i, 8) memcpy(&eight, flags + 8 * i, 8), mask |= eight * 0x0102040810204080 >> 56 << 8 * i;
    return mask;
}

static inline uint64_t differing_portable(const uint8_t *one, const uint8_t *other, int width) {
    uint8_t flags[ROW];
    for (int i = 0; i < ROW; i++) flags[i] = value_at(one, i, width) != value_at(other, i, width);
    return mask_of(flags);
}

static inline void up_to_portable(const uint8_t *row, const uint8_t *tops, uint64_t *masks, int width) {
    uint8_t keys[ROW], flags[ROW];
    for (int i = 0; i < ROW; i++) keys[i] = key_of(value_at(row, i, width), width);
    for (int class = 0; class < CLASSES - 1; class++) {
        for (int i = 0; i < ROW; i++) flags[i] = keys[i] <= tops[class];
        masks[class] = mask_of(flags);
    }
}

static inline uint64_t gather_portable(uint64_t bits, uint64_t mask) {
    uint64_t packed = 0;
    for (bits &= mask; bits; bits &= bits - 1) packed |= 1ull << __builtin_popcountll(mask & ~bits & (bits - 1));
    return packed;
}

static inline uint64_t scatter_portable(uint64_t bits, uint64_t mask) {
    uint64_t spread = 0;
    if (~mask) bits = low_bits(bits, __builtin_popcountll(mask));
    for (; bits; bits >>= 1, mask &= mask - 1) spread |= mask & -mask & -(bits & 1);
    return spread;
}

// It writes four at a time, needed or not, since a branch for each would be mispredicted.
static inline uint32_t *list_portable(uint32_t *list, uint64_t bits, uint32_t first) {
    uint32_t *end = list + __builtin_popcountll(bits);
    do {
        EACH(i, 4) *(volatile uint32_t *)list++ = first + __builtin_ctzll(bits | 1ull << 63), bits &= bits - 1;
    } while (bits);
    return end;
}

static const Lanes portable = {differing_portable, up_to_portable, gather_portable, scatter_portable, list_portable};

#ifdef __x86_64__
#include <immintrin.h>

#define AVX2 __attribute__((target("avx2,bmi,bmi2,popcnt")))
#define AVX512 __attribute__((target("avx512f,avx512bw,avx512vl,avx512vbmi,avx512vbmi2,avx2,bmi,bmi2,popcnt")))

AVX2 static inline uint64_t gather_bmi(uint64_t bits, uint64_t mask) { return _pext_u64(bits, mask); }
AVX2 static inline uint64_t scatter_bmi(uint64_t bits, uint64_t mask) { return _pdep_u64(bits, mask); }

AVX2 INLINE __m256i vector_at(const uint8_t *row, int index) { return _mm256_loadu_si256((const void *)(row + 32 * index)); }
AVX2 INLINE __m256i in_order(__m256i packed) { return _mm256_permute4x64_epi64(packed, 0xd8); }
AVX2 INLINE uint64_t signs_of(__m256i low, __m256i high) {
    return (uint32_t)_mm256_movemask_epi8(low) | (uint64_t)_mm256_movemask_epi8(high) << 32;
}

AVX2 static inline uint64_t differing_avx2(const uint8_t *one, const uint8_t *other, int width) {
    __m256i same[4];
    if (width == 1) {
        EACH(i, 2) same[i] = _mm256_cmpeq_epi8(vector_at(one, i), vector_at(other, i));
    } else {
        EACH(i, 4) same[i] = _mm256_cmpeq_epi16(vector_at(one, i), vector_at(other, i));
        EACH(i, 2) same[i] = in_order(_mm256_packs_epi16(same[2 * i], same[2 * i + 1]));
    }
    return ~signs_of(same[0], same[1]);
}

AVX2 static inline void up_to_avx2(const uint8_t *row, const uint8_t *tops, uint64_t *masks, int width) {
    __m256i keys[4], below[2];
    if (width == 1) {
        EACH(i, 2) keys[i] = vector_at(row, i) & _mm256_set1_epi8(127);
    } else {
        EACH(i, 4) keys[i] = _mm256_srli_epi16(vector_at(row, i), 7) & _mm256_set1_epi16(255);
        EACH(i, 2) keys[i] = in_order(_mm256_packus_epi16(keys[2 * i], keys[2 * i + 1]));
    }
    EACH(class, CLASSES - 1) {
        EACH(i, 2) below[i] = _mm256_cmpeq_epi8(_mm256_min_epu8(keys[i], _mm256_set1_epi8(tops[class])), keys[i]);
        masks[class] = signs_of(below[0], below[1]);
    }
}

AVX512 static inline uint64_t differing_avx512(const uint8_t *one, const uint8_t *other, int width) {
    if (width == 1) return _mm512_cmpneq_epi8_mask(_mm512_loadu_si512(one), _mm512_loadu_si512(other));
    return _mm512_kunpackd(_mm512_cmpneq_epi16_mask(_mm512_loadu_si512(one + 64), _mm512_loadu_si512(other + 64)),
                           _mm512_cmpneq_epi16_mask(_mm512_loadu_si512(one), _mm512_loadu_si512(other)));
}

AVX512 static inline void up_to_avx512(const uint8_t *row, const uint8_t *tops, uint64_t *masks, int width) {
    const long long step = 0x1010101010101010;
    __m512i keys = _mm512_loadu_si512(row), even = _mm512_set_epi64(7, 6, 5, 4, 3, 2, 1, 0) * step + 0x0e0c0a0806040200;
    if (width == 1) keys &= _mm512_set1_epi8(127);
    else keys = _mm512_permutex2var_epi8(_mm512_srli_epi16(keys, 7), even, _mm512_srli_epi16(_mm512_loadu_si512(row + 64), 7));
    EACH(class, CLASSES - 1) masks[class] = _mm512_cmple_epu8_mask(keys, _mm512_set1_epi8(tops[class]));
}

AVX512 static inline uint32_t *list_avx512(uint32_t *list, uint64_t bits, uint32_t first) {
    __m512i counting = _mm512_set_epi64(7, 6, 5, 4, 3, 2, 1, 0) * 0x0808080808080808 + 0x0706050403020100;
    __m512i set = _mm512_mask_compress_epi8(counting, bits, counting);
    uint32_t *end = list + __builtin_popcountll(bits);
    do {
        _mm512_storeu_si512(list, _mm512_cvtepu8_epi32(_mm512_castsi512_si128(set)) | _mm512_set1_epi32(first));
        set = _mm512_alignr_epi32(set, set, 4);
    } while (RARELY((list += 16) < end));
    return end;
}

static const Lanes avx2 = {differing_avx2, up_to_avx2, gather_bmi, scatter_bmi, list_portable};
static const Lanes avx512 = {differing_avx512, up_to_avx512, gather_bmi, scatter_bmi, list_avx512};
#endif
