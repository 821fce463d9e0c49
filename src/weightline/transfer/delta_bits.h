// The bit streams of delta.c, lowest bit first.
//
// code(v, k) is a Rice code: v >> k zeros, a one, and v's low k bits. Where that would take ESCAPE zeros or more, it is
// ESCAPE zeros, five bits for v's length, and v.

#pragma once
#include <stdint.h>
#include <string.h>

#define INLINE static inline __attribute__((always_inline))
#define RARELY(condition) __builtin_expect(!!(condition), 0)

enum { ESCAPE = 10 };

INLINE int bit_length(uint32_t value) { return 63 - __builtin_clzll(2 * (uint64_t)value + 1); }
INLINE uint64_t low_bits(uint64_t bits, int count) { return bits & ((1ull << count) - 1); }

typedef struct { uint64_t bits; int count; } Code;

INLINE Code code_of(uint32_t value, int k) {
    uint32_t zeros = value >> k;
    if (RARELY(zeros >= ESCAPE)) return (Code){((uint64_t)value << 5 | bit_length(value)) << ESCAPE, ESCAPE + 5 + bit_length(value)};
    return (Code){(low_bits(value, k) << 1 | 1) << zeros, zeros + 1 + k};
}

// The value with whose code `bits` begin, and that code's length, which is at most 46.
INLINE Code value_of(uint64_t bits, int k) {
    int zeros = __builtin_ctzll(bits | 1 << ESCAPE), length = bits >> ESCAPE & 31;
    if (RARELY(zeros == ESCAPE)) return (Code){low_bits(bits >> (ESCAPE + 5), length), ESCAPE + 5 + length};
    return (Code){(uint64_t)zeros << k | low_bits(bits >> (zeros + 1), k), zeros + 1 + k};
}

// It writes up to 8 bytes beyond its last bit.
typedef struct { uint8_t *next; uint64_t pending; unsigned count; } Writer;

INLINE void put(Writer *to, Code code) {
    to->pending |= code.bits << to->count;
    to->count += code.count;
    memcpy(to->next, &to->pending, 8);
    to->next += to->count >> 3;
    to->pending >>= to->count & 56;
    to->count &= 7;
}

// It reads zeros beyond its end, so that `at` needs checking only once.
typedef struct { const uint8_t *bytes; uint64_t length, at; } Reader;

// At least 57 bits.
INLINE uint64_t ahead(const Reader *from) {
    uint64_t bits = 0, first = from->at >> 3;
    if (!RARELY(first + 8 > from->length)) memcpy(&bits, from->bytes + first, 8);
    else for (uint64_t at = from->length; at > first;) bits = bits << 8 | from->bytes[--at];
    return bits >> (from->at & 7);
}

INLINE uint32_t get(Reader *from, int count) {
    uint32_t bits = low_bits(ahead(from), count);
    from->at += count;
    return bits;
}

INLINE uint32_t get_code(Reader *from, int k) {
    Code value = value_of(ahead(from), k);
    from->at += value.count;
    return value.bits;
}
