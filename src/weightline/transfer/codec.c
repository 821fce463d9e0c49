// A lossless code for floating-point weights that is fast enough for a 100 Gbit/s link. journal/codec.md has
// the measurements.
//
// The signs and mantissas of trained weights are close to random, but their exponents take few values. So the
// exponents are coded and all other bits are copied. The code has tiers: each gives a symbol two bits, which
// name one of three common values or leave the symbol to the next tier.
//
// A chunk is cut into blocks. Each is sampled to find the type and alignment of its numbers, so no file format
// is parsed. A packed block is, in little-endian order:
//   its Header;
//   the bytes before its first whole strip of numbers, and after its last;
//   for each strip, the bits that are copied, then the first tier's codes;
//   the codes of each further tier, padded to whole strips;
//   the symbols that no tier names, a byte each.
// A block that would gain nothing is one zero byte and then its plain bytes.
//
// Any change to this format needs a new encoding in encodings.h. All loops over a strip are written for the compiler
// to vectorise, and are compiled once for each instruction set.

#include "codec.h"

#include <stdbool.h>
#include <string.h>

#include "codec_escapes.h"

#define INLINE static inline __attribute__((always_inline))

enum { BLOCK = 256 * 1024, MAX_TIERS = 6, CODES_BYTES = STRIP / 4 };

typedef struct {
    uint8_t width;   // The bytes in a number: 1, 2 or 4.
    uint8_t spare;   // The bits of the top byte that are not exponent: 0 (BF16, F32), 3 (F16, E5M2) or 4 (E4M3).
    uint8_t offset;  // Where the first whole number begins.
    uint8_t tiers;
    uint32_t tables[MAX_TIERS];   // Each tier's three symbols, in the low bytes.
    uint32_t escapes[MAX_TIERS];  // How many symbols each tier leaves to the next.
} Header;

// Holds what one tier leaves to the next.
typedef uint8_t Escapes[BLOCK + STRIP + SLACK];

static int64_t least(int64_t a, int64_t b) { return a < b ? a : b; }
static int64_t strips_for(int64_t symbols) { return (symbols + STRIP - 1) / STRIP; }
static int copied_bytes(const Header *header) { return STRIP * (header->width - 1) + STRIP * header->spare / 8; }

// ---- Choosing how to code a block, from samples of it.

enum { PLACES = 16, SAMPLES = 1024 };

// The eight bits below the sign of the number whose last byte this is. A one-byte number ends with its sign.
static uint8_t top_byte(const uint8_t *last, int width) { return last[0] << 1 | last[width > 1 ? -1 : 0] >> 7; }

// Removes the commonest symbol from `counts`, and returns how often it came.
INLINE int take_commonest(uint16_t *counts, int kinds, uint8_t *symbol) {
    uint32_t best = 0;
    for (int i = 0; i < kinds; i++) {
        uint32_t ranked = counts[i] << 8 | i;
        best = ranked > best ? ranked : best;
    }
    counts[*symbol = best] = 0;
    return best >> 8;
}

// A bit for each position modulo 4 whose bytes begin as exponents do. This is all that random data costs.
INLINE int exponent_lanes(const uint8_t *plain, int64_t size) {
    if (size < 4 * SAMPLES + 4) return 0;
    uint16_t counts[4][16] = {0};
    for (int place = 0; place < PLACES; place++)
        for (int i = 0; i < 16; i++) counts[i % 4][plain[size / PLACES / 4 * 4 * place + i] >> 3 & 15]++;
    int lanes = 0;
    for (int lane = 0; lane < 4; lane++) {
        uint8_t symbol;
        int common = 0;
        for (int i = 0; i < 3; i++) common += take_commonest(counts[lane], 16, &symbol);
        // Of 64 samples, random and 4-bit data have about 21 in three values, and E4M3 about 47.
        lanes |= (common >= 34) << lane;
    }
    return lanes;
}

// Adds tiers while each saves more than it costs. Returns the bits that the samples would save.
INLINE int add_tiers(Header *header, const uint16_t *top_counts) {
    uint16_t counts[256] = {0};
    for (int i = 0; i < 256; i++) counts[i >> header->spare] += top_counts[i];
    int left = SAMPLES, bits = 0;
    while (left && header->tiers < MAX_TIERS) {
        uint8_t table[4] = {0};
        int named = 0;
        for (int i = 0; i < 3; i++) named += take_commonest(counts, 256 >> header->spare, &table[i]);
        if (8 * named <= 2 * left) break;
        memcpy(&header->tables[header->tiers++], table, sizeof table);
        bits += 2 * left;
        left -= named;
    }
    return SAMPLES * (8 - header->spare) - bits - 8 * left;
}

// The best header for the block, without its counts of escapes. The width is 0 if nothing would gain.
INLINE Header choose(const uint8_t *plain, int64_t size) {
    int lanes = exponent_lanes(plain, size), most_saved = SAMPLES / 2;
    Header best = {0};
    // Wherever a narrow type fits, a wider one would code only some of the exponents.
    for (int width = 1; width <= 4 && !best.width; width *= 2)
        for (int offset = 0; offset < width; offset++) {
            int needed = 0;
            for (int at = offset + width - 1; at < offset + 4; at += width) needed |= 1 << at % 4;
            if ((lanes & needed) != needed) continue;
            uint16_t counts[256] = {0};
            int64_t step = (size - 4) / (SAMPLES / 16) / 4 * 4;
            for (int i = 0; i < SAMPLES; i++) counts[top_byte(plain + offset + i / 16 * step + (i % 16 + 1) * width - 1, width)]++;
            static const uint8_t spares[] = {0, 3, 4};
            for (int i = 0; i < (width == 1 ? 3 : width == 2 ? 2 : 1); i++) {
                Header tried = {.width = width, .spare = spares[i], .offset = offset};
                int saved = add_tiers(&tried, counts);
                if (saved > most_saved) most_saved = saved, best = tried;
            }
        }
    return best;
}

// ---- One strip of numbers, to and from planes of bytes.

// Takes `bits` of each value from bit `shift` up, and stores them 8 / `bits` to a byte. Returns the end.
INLINE uint8_t *fold(const uint8_t *restrict values, int shift, int bits, uint8_t *restrict out) {
    int length = STRIP * bits / 8;
    for (int i = 0; i < length; i++) {
        uint8_t byte = 0;
        for (int row = 0; row < 8 / bits; row++) byte |= (values[row * length + i] >> shift & ((1 << bits) - 1)) << row * bits;
        out[i] = byte;
    }
    return out + length;
}

// Appends folded bits to the low end of each value, or replaces the value unless `append`. Returns the end.
INLINE const uint8_t *unfold(const uint8_t *restrict in, int bits, bool append, uint8_t *restrict values) {
    int length = STRIP * bits / 8;
#pragma GCC unroll 8
    for (int row = 0; row < 8 / bits; row++)
        for (int i = 0; i < length; i++) {
            uint8_t *value = values + row * length + i;
            *value = (append ? *value << bits : 0) | (in[i] >> row * bits & ((1 << bits) - 1));
        }
    return in + length;
}

#define ROTATE_LEFT(bits, x) ((uint##bits##_t)((x) << 1 | (x) >> (bits - 1)))
#define ROTATE_RIGHT(bits, x) ((uint##bits##_t)((x) >> 1 | (uint32_t)(x) << (bits - 1)))

typedef uint16_t Any16 __attribute__((aligned(1), may_alias));
typedef uint32_t Any32 __attribute__((aligned(1), may_alias));

// Rotating each number left by one bit moves its sign out of the way, so that its top byte begins with the
// exponent. The lower bytes and the spare bits go to `copied`.
INLINE void split(const Header *header, const uint8_t *restrict plain, uint8_t *restrict symbols, uint8_t *restrict copied) {
    if (header->width == 1) {
        for (int i = 0; i < STRIP; i++) symbols[i] = ROTATE_LEFT(8, plain[i]);
    } else if (header->width == 2) {
        for (int i = 0; i < STRIP; i++) {
            uint16_t number = ROTATE_LEFT(16, ((const Any16 *)plain)[i]);
            symbols[i] = number >> 8;
            copied[i] = number;
        }
    } else {
        for (int i = 0; i < STRIP; i++) {
            uint32_t number = ROTATE_LEFT(32, ((const Any32 *)plain)[i]);
            symbols[i] = number >> 24;
            copied[i] = number >> 16;
            ((Any16 *)(copied + STRIP))[i] = number;
        }
    }
    copied += STRIP * (header->width - 1);
    if (header->spare == 3) {
        fold(symbols, 0, 1, fold(symbols, 1, 2, copied));
        for (int i = 0; i < STRIP; i++) symbols[i] >>= 3;
    } else if (header->spare == 4) {
        fold(symbols, 0, 4, copied);
        for (int i = 0; i < STRIP; i++) symbols[i] >>= 4;
    }
}

// The inverse of `split`. It changes `symbols`.
INLINE void join(const Header *header, uint8_t *restrict symbols, const uint8_t *restrict copied, uint8_t *restrict plain) {
    const uint8_t *spare = copied + STRIP * (header->width - 1);
    if (header->spare == 3) unfold(unfold(spare, 2, true, symbols), 1, true, symbols);
    if (header->spare == 4) unfold(spare, 4, true, symbols);
    if (header->width == 1) {
        for (int i = 0; i < STRIP; i++) plain[i] = ROTATE_RIGHT(8, symbols[i]);
    } else if (header->width == 2) {
        for (int i = 0; i < STRIP; i++) ((Any16 *)plain)[i] = ROTATE_RIGHT(16, symbols[i] << 8 | copied[i]);
    } else {
        for (int i = 0; i < STRIP; i++) {
            uint32_t number = (uint32_t)symbols[i] << 24 | copied[i] << 16 | ((const Any16 *)(copied + STRIP))[i];
            ((Any32 *)plain)[i] = ROTATE_RIGHT(32, number);
        }
    }
}

// ---- One strip of symbols, through one tier. Both return the number of escapes.

INLINE int encode(Collect collect, const uint8_t *symbols, uint32_t table, uint8_t *out, uint8_t *escapes) {
    _Alignas(64) uint8_t codes[STRIP];
    uint8_t first = table, second = table >> 8, third = table >> 16;
    for (int i = 0; i < STRIP; i++) codes[i] = symbols[i] == first ? 0 : symbols[i] == second ? 1 : symbols[i] == third ? 2 : ESCAPE;
    fold(codes, 0, 2, out);
    return collect(symbols, codes, escapes);
}

INLINE int decode(Restore restore, const uint8_t *in, uint32_t table, const uint8_t *escapes, uint8_t *symbols) {
    _Alignas(64) uint8_t codes[STRIP];
    unfold(in, 2, false, codes);
    return restore(codes, table & 0xffffff, escapes, symbols);
}

// The processor's own prefetching stops at each page, and a strip's steps leave it idle in between.
INLINE void prefetch(const uint8_t *from, int length) {
    for (int i = 0; i < length; i += 64) __builtin_prefetch((const void *)((uintptr_t)from + 4096 + i));
}

// ---- Blocks.

// Returns the packed length, or 0 if that would pass `room`.
INLINE int64_t pack_block(Collect collect, Header header, const uint8_t *plain, int64_t size, uint8_t *packed, int64_t room) {
    _Alignas(64) Escapes escapes[2];
    _Alignas(64) uint8_t symbols[STRIP];
    int strip_bytes = STRIP * header.width, copied = copied_bytes(&header);
    int64_t strips = (size - header.offset) / strip_bytes, end = header.offset + strips * strip_bytes;
    int64_t at = sizeof header + header.offset + size - end, count = 0;
    if (at + strips * (copied + CODES_BYTES) > room) return 0;
    memcpy(packed + sizeof header, plain, header.offset);
    memcpy(packed + sizeof header + header.offset, plain + end, size - end);

    for (const uint8_t *strip = plain + header.offset; strip < plain + end; strip += strip_bytes) {
        prefetch(strip, strip_bytes);
        split(&header, strip, symbols, packed + at);
        count += encode(collect, symbols, header.tables[0], packed + at + copied, escapes[0] + count);
        at += copied + CODES_BYTES;
    }
    header.escapes[0] = count;

    for (int tier = 1; tier < header.tiers; tier++) {
        uint8_t *from = escapes[(tier - 1) % 2];
        strips = strips_for(count);
        if (at + strips * CODES_BYTES > room) return 0;
        // The padding is a symbol that this tier names, so it goes no further.
        memset(from + count, (uint8_t)header.tables[tier], strips * STRIP - count);
        count = 0;
        for (int64_t i = 0; i < strips; i++, at += CODES_BYTES)
            count += encode(collect, from + i * STRIP, header.tables[tier], packed + at, escapes[tier % 2] + count);
        header.escapes[tier] = count;
    }
    if (at + count > room) return 0;
    memcpy(packed + at, escapes[(header.tiers - 1) % 2], count);
    memcpy(packed, &header, sizeof header);
    return at + count;
}

static bool is_known(const Header *header) {
    return (header->width == 1 || header->width == 2 || header->width == 4) &&
           (header->spare == 0 || header->spare == 3 || header->spare == 4) && header->offset < header->width &&
           header->tiers >= 1 && header->tiers <= MAX_TIERS;
}

// Returns the bytes of `packed` that the block took, or -1. Every length is checked before any is used.
INLINE int64_t unpack_block(Restore restore, const uint8_t *packed, int64_t length, uint8_t *plain, int64_t size) {
    _Alignas(64) Escapes escapes[2];
    _Alignas(64) uint8_t symbols[STRIP];
    Header header;
    if (length < (int64_t)sizeof header) return -1;
    memcpy(&header, packed, sizeof header);
    if (!is_known(&header) || header.offset > size) return -1;
    int strip_bytes = STRIP * header.width, copied = copied_bytes(&header), last = header.tiers - 1;
    int64_t strips = (size - header.offset) / strip_bytes, end = header.offset + strips * strip_bytes;
    int64_t begins[MAX_TIERS + 1] = {sizeof header + header.offset + size - end};
    for (int tier = 0; tier <= last; tier++) {
        if (header.escapes[tier] > strips * STRIP) return -1;
        begins[tier + 1] = begins[tier] + strips * (CODES_BYTES + (tier ? 0 : copied));
        strips = strips_for(header.escapes[tier]);
    }
    int64_t used = begins[last + 1] + header.escapes[last];
    if (used > length) return -1;

    // A tier takes at most one escape for each of its symbols, so codes that lie stay inside `escapes`.
    memcpy(escapes[last % 2], packed + begins[last + 1], header.escapes[last]);
    for (int tier = last; tier > 0; tier--) {
        uint8_t *into = escapes[(tier - 1) % 2];
        int64_t count = 0;
        for (int64_t at = begins[tier]; at < begins[tier + 1]; at += CODES_BYTES, into += STRIP)
            count += decode(restore, packed + at, header.tables[tier], escapes[tier % 2] + count, into);
        if (count != header.escapes[tier]) return -1;
    }
    int64_t count = 0;
    uint8_t *strip = plain + header.offset;
    for (int64_t at = begins[0]; at < begins[1]; at += copied + CODES_BYTES, strip += strip_bytes) {
        prefetch(packed + at, copied + CODES_BYTES);
        count += decode(restore, packed + at + copied, header.tables[0], escapes[0] + count, symbols);
        join(&header, symbols, packed + at, strip);
    }
    memcpy(plain, packed + sizeof header, header.offset);
    memcpy(plain + end, packed + sizeof header + header.offset, size - end);
    return count == header.escapes[0] ? used : -1;
}

// ---- Chunks.

INLINE int64_t pack(Collect collect, const uint8_t *plain, int64_t size, uint8_t *packed, int64_t room) {
    int64_t at = 0, done = 0;
    // A block that gains nothing is copied only once a later one has gained, so random data is never copied.
    for (int64_t next = 0; next < size; next += BLOCK) {
        int64_t block = least(BLOCK, size - next), begin = at + (next - done) / BLOCK * (1 + BLOCK);
        Header header = choose(plain + next, block);
        if (!header.width || begin >= room) continue;
        int64_t length = pack_block(collect, header, plain + next, block, packed + begin, least(block, room - begin));
        if (!length) continue;
        for (; done < next; done += BLOCK, at += 1 + BLOCK) packed[at] = 0, memcpy(packed + at + 1, plain + done, BLOCK);
        at += length;
        done += block;
    }
    if (!at || at + size - done + (size - done + BLOCK - 1) / BLOCK > room) return 0;
    for (int64_t block; done < size; done += block, at += 1 + block) {
        block = least(BLOCK, size - done);
        packed[at] = 0;
        memcpy(packed + at + 1, plain + done, block);
    }
    return at;
}

INLINE int64_t unpack(Restore restore, const uint8_t *packed, int64_t length, uint8_t *plain, int64_t size) {
    for (int64_t done = 0; done < size; done += BLOCK) {
        int64_t block = least(BLOCK, size - done), used = 1 + block;
        if (length >= used && !packed[0]) memcpy(plain + done, packed + 1, block);
        else used = unpack_block(restore, packed, length, plain + done, block);
        if (used < 0) return -1;
        packed += used;
        length -= used;
    }
    return length ? -1 : 0;
}

typedef int64_t Convert(const uint8_t *from, int64_t from_bytes, uint8_t *to, int64_t to_bytes);

#define COMPILE_FOR(TARGET, name)                                                                        \
    TARGET static int64_t pack_##name(const uint8_t *from, int64_t size, uint8_t *to, int64_t room) {     \
        return pack(collect_##name, from, size, to, room);                                               \
    }                                                                                                    \
    TARGET static int64_t unpack_##name(const uint8_t *from, int64_t length, uint8_t *to, int64_t size) { \
        return unpack(restore_##name, from, length, to, size);                                           \
    }

COMPILE_FOR(, portable)

#ifdef __x86_64__
#include <cpuid.h>

COMPILE_FOR(AVX2, avx2)
COMPILE_FOR(AVX512, avx512)
static Convert *const packers[] = {pack_portable, pack_avx2, pack_avx512};
static Convert *const unpackers[] = {unpack_portable, unpack_avx2, unpack_avx512};

__attribute__((target("xsave"))) int64_t codec_fastest(void) {
    unsigned a, b, c, d, avx512 = bit_AVX512F | bit_AVX512BW | bit_AVX512VL, bytes = bit_AVX512VBMI | bit_AVX512VBMI2;
    if (!__get_cpuid(1, &a, &b, &c, &d) || !(c & bit_OSXSAVE) || !__get_cpuid_count(7, 0, &a, &b, &c, &d)) return CODEC_PORTABLE;
    uint64_t saved = _xgetbv(0);  // The kinds of register that the kernel saves.
    if ((saved & 0x06) != 0x06 || !(b & bit_AVX2) || !(b & bit_BMI) || !(b & bit_BMI2)) return CODEC_PORTABLE;
    return (saved & 0xe0) == 0xe0 && (b & avx512) == avx512 && (c & bytes) == bytes ? CODEC_AVX512 : CODEC_AVX2;
}
#else
static Convert *const packers[] = {pack_portable};
static Convert *const unpackers[] = {unpack_portable};

int64_t codec_fastest(void) { return CODEC_PORTABLE; }
#endif

int64_t codec_pack(int64_t instructions, const uint8_t *plain, int64_t size, uint8_t *packed, int64_t room) {
    return packers[instructions](plain, size, packed, room);
}

int64_t codec_unpack(int64_t instructions, const uint8_t *packed, int64_t length, uint8_t *plain, int64_t size) {
    return unpackers[instructions](packed, length, plain, size);
}
