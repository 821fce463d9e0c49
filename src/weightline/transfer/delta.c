// The functions that delta.h describes.
//
// Training moves all weights by similar amounts, so after rounding, small values change most often and by the most units in
// the last place. Both sides know the base, so its values' sizes are free context. They sort the values into classes, and
// each class has its own map of which have changed.
//
// A record has an entry for each block of 256 KiB, which begins with a byte for its kind:
//
//   SAME              nothing
//   PLAIN             the block
//   PACKED            a length of three bytes, and the block as codec.c packs it
//   BYTES             steps for values of 8 bits
//   WORDS, ODD_WORDS  any byte before the first value of 16 bits or after the last, and then steps for those
//
// Steps are a stream of bits (see delta_bits.h), padded to a byte:
//
//   tops     each class's highest key but the last's: 8 bits, and then code(rise, 1)
//   maps     for each class, a map of its values in order, in which those that change are set
//   scale    shift:4 bias:9. A value's k is bias - 1 - (key >> shift), and at most MAX_K.
//   changes  for each in order, a bit that is set if it goes down, and code(units - 1, k). If k < 0 it is one unit.
//   misfits  a list of the changes with k < 0 that are longer, and then code(units - 2, 0) for each
//
// A list is code(count, 5), and unless that is 0, k:4 and code(gap, k) for each number. A map is a bit that says whether it
// is inverted, and the list of its set bits. Steps wrap around, so any bytes are coded without loss.
//
// Origins keep records for good, so a change to this format or to codec.c's needs another `DELTA_FORMAT`.

#include "delta.h"

#include <stdbool.h>

#include "codec.h"
#include "delta_lanes.h"

enum { SAME, PLAIN, PACKED, BYTES, WORDS, ODD_WORDS };
enum { BLOCK = 256 << 10, ROWS = BLOCK / ROW, MAX_K = 14, LENGTH_BYTES = 3 };
enum {
    WORST_STEPS = 12 * BLOCK,  // Steps are measured once they are written, and no value's codes come to so many bytes.
    WIDTH_VOTES = 48,          // So many changes tell how wide a block's values are,
    SCALE_SAMPLES = 128,       // so many how long its steps are,
    CLASS_SAMPLES = 512,       // and so many where its classes end.
    PREFETCH = 2048,
};

struct DeltaScratch {
    uint64_t members[CLASSES][ROWS + 8], changed[ROWS + 8], map[ROWS + 8];
    uint32_t places[BLOCK + ROW], list[BLOCK + ROW];
    uint8_t steps[WORST_STEPS];
};

typedef struct { int shift, bias; } Scale;
typedef struct { uint8_t key; uint16_t units; } Sample;

int64_t delta_scratch_bytes(void) { return sizeof(DeltaScratch); }
int64_t delta_room(int64_t size) { return size + size / BLOCK + 1; }

INLINE int64_t smaller(int64_t one, int64_t other) { return one < other ? one : other; }
INLINE int k_of(Scale scale, int key) { return smaller(scale.bias - 1 - (key >> scale.shift), MAX_K); }
INLINE void set_value(uint8_t *values, size_t index, uint16_t value, int width) { memcpy(values + index * width, &value, width); }

INLINE int step_at(const uint8_t *base, const uint8_t *target, size_t index, int width) {
    uint32_t step = value_at(target, index, width) - value_at(base, index, width);
    return width == 2 ? (int16_t)step : (int8_t)step;
}

// The row that begins at this value. The last one is padded with zeros, in `spare`.
INLINE const uint8_t *row_at(const uint8_t *values, size_t first, size_t count, uint8_t *spare, int width) {
    if (!RARELY(first + ROW > count)) return values + first * width;
    return memcpy(memset(spare, 0, 2 * ROW), values + first * width, (count - first) * width);
}

INLINE void prefetch(const uint8_t *row, int width) { EACH(i, width) __builtin_prefetch((const void *)((uintptr_t)row + PREFETCH + 64 * i)); }

INLINE void classify_row(Lanes lanes, DeltaScratch *s, const uint8_t *values, size_t row, const uint8_t *tops, uint64_t real, int width) {
    uint64_t up_to[CLASSES - 1];
    lanes.up_to(values, tops, up_to, width);
    EACH(class, CLASSES) s->members[class][row] = ((class < CLASSES - 1 ? up_to[class] : ~0ull) ^ (class ? up_to[class - 1] : 0)) & real;
}

// Fills `s->members`, and returns the number of rows. On its way it copies the values, unless `copy` is null.
INLINE size_t classify(Lanes lanes, DeltaScratch *s, const uint8_t *values, size_t count, const uint8_t *tops, uint8_t *copy, int width) {
    uint8_t spare[2 * ROW];
    size_t row = 0, at = 0;
    for (; row < count / ROW; row++, at += ROW * width) {
        prefetch(values + at, width);
        classify_row(lanes, s, values + at, row, tops, ~0ull, width);
        if (copy) memcpy(copy + at, values + at, ROW * width);
    }
    if (count % ROW == 0) return row;
    classify_row(lanes, s, row_at(values, row * ROW, count, spare, width), row, tops, low_bits(~0ull, count % ROW), width);
    if (copy) memcpy(copy + at, values + at, count % ROW * width);
    return row + 1;
}

// ---- Making

INLINE void put_list(Writer *to, const uint32_t *list, uint32_t count) {
    put(to, code_of(count, 5));
    if (!count) return;
    int k = smaller(bit_length((list[count - 1] + 1 - count / 2) / count / 2), 15);
    put(to, (Code){k, 4});
    for (uint32_t i = 0, next = 0; i < count; next = list[i++] + 1) put(to, code_of(list[i] - next, k));
}

INLINE void put_map(Lanes lanes, Writer *to, const uint64_t *map, uint32_t length, uint32_t *list) {
    uint32_t set = 0, rows = length / ROW, *end = list;
    for (uint32_t row = 0; row <= rows; row++) set += __builtin_popcountll(map[row]);
    uint64_t flip = -(uint64_t)(2 * set > length);
    for (uint32_t row = 0; row < rows; row++) end = lanes.list_bits(end, map[row] ^ flip, row * ROW);
    end = lanes.list_bits(end, low_bits(map[rows] ^ flip, length % ROW), rows * ROW);
    put(to, (Code){flip & 1, 1});
    put_list(to, list, end - list);
}

static uint32_t bits_for(Scale scale, const Sample *samples, int count) {
    enum { MISFIT_BITS = 7 };
    uint32_t bits = 0;
    for (int i = 0; i < count; i++) {
        int k = k_of(scale, samples[i].key), length = code_of(samples[i].units - 1, k < 0 ? 0 : k).count;
        bits += length + (k < 0) * (samples[i].units > 1 ? MISFIT_BITS : -1);
    }
    return bits;
}

// Finds the scale that suits a sample of the changes best, and returns about how many bytes all their steps would take.
INLINE int64_t choose_scale(const uint8_t *base, const uint8_t *target, const uint32_t *places, uint32_t changes, Scale *best, int width) {
    // What leaves a key's exponent: for E4M3 and E5M2, or BF16 and F16. The last leaves nothing, for all other data.
    static const int shifts[2][3] = {{3, 2, 8}, {0, 3, 8}};
    Sample samples[SCALE_SAMPLES];
    int count = 0;
    for (uint32_t i = 0; i < changes; i += changes / SCALE_SAMPLES + 1)
        samples[count++] = (Sample){key_of(value_at(base, places[i], width), width), __builtin_abs(step_at(base, target, places[i], width))};
    uint32_t fewest = bits_for(*best = (Scale){8, 0}, samples, count);
    for (int kind = 0; kind < 3 && fewest; kind++) {
        int shift = shifts[width - 1][kind], longer = 0, median = 0;
        uint8_t moves[256 + 17] = {0};
        for (int i = 0; i < count; i++) {
            moves[(samples[i].key >> shift) + bit_length(samples[i].units)] += samples[i].units > 1;
            longer += samples[i].units > 1;
        }
        for (int seen = 0; 2 * seen < longer;) seen += moves[++median];
        for (int bias = median - 1; bias <= median; bias++) {
            uint32_t bits = bits_for((Scale){shift, bias}, samples, count);
            if (bits < fewest) fewest = bits, *best = (Scale){shift, bias};
        }
    }
    return count ? (int64_t)changes * (fewest + count) / count / 8 : 0;
}

// Gives each class about as many of the changes, which needs no knowledge of the values' type.
INLINE void choose_tops(const uint8_t *base, const uint32_t *places, uint32_t changes, uint8_t *tops, int width) {
    uint16_t counts[256] = {0};
    int left = 0, key = -1;
    for (uint32_t i = 0; i < changes; i += changes / CLASS_SAMPLES + 1) counts[key_of(value_at(base, places[i], width), width)]++, left++;
    for (int class = 0; class < CLASSES - 1; class++) {
        int share = left / (CLASSES - class), taken = 0;
        while (key < 255 && (!taken || taken + counts[key + 1] / 2 < share)) taken += counts[++key];
        tops[class] = key, left -= taken;
    }
}

INLINE uint32_t find_changes(Lanes lanes, DeltaScratch *s, const uint8_t *base, const uint8_t *target, uint32_t count, int width) {
    uint8_t spare[2][2 * ROW];
    uint32_t *end = s->places;
    for (uint32_t first = 0; first < count; first += ROW) {
        const uint8_t *old = row_at(base, first, count, spare[0], width), *new = row_at(target, first, count, spare[1], width);
        prefetch(old, width), prefetch(new, width);
        end = lanes.list_bits(end, s->changed[first / ROW] = lanes.differing(old, new, width), first);
    }
    return end - s->places;
}

INLINE void put_places(Lanes lanes, DeltaScratch *s, Writer *to, const uint8_t *base, uint32_t count, uint32_t changes, int width) {
    uint8_t tops[CLASSES - 1];
    choose_tops(base, s->places, changes, tops, width);
    EACH(class, CLASSES - 1) put(to, class ? code_of(tops[class] - tops[class - 1], 1) : (Code){tops[0], 8});
    size_t rows = classify(lanes, s, base, count, tops, NULL, width);
    for (int class = 0; class < CLASSES; class++) {
        uint64_t *map = s->map, *members = s->members[class], length = map[0] = 0;
        EACH_ROW(row, rows) {
            uint64_t mask = members[row], bits = lanes.gather(s->changed[row], mask);
            map[length / ROW] |= bits << length % ROW;
            map[length / ROW + 1] = bits >> 1 >> ~length % ROW;
            length += __builtin_popcountll(mask);
        }
        put_map(lanes, to, map, length, s->list);
    }
}

INLINE void put_changes(DeltaScratch *s, Writer *to, const uint8_t *base, const uint8_t *target, uint32_t changes, Scale scale, int width) {
    uint32_t misfits = 0;
    put(to, (Code){scale.shift | scale.bias << 4, 13});
    for (uint32_t i = 0; i < changes; i++) {
        int step = step_at(base, target, s->places[i], width), k = k_of(scale, key_of(value_at(base, s->places[i], width), width));
        int is_coded = ~(k >> 31), more = __builtin_abs(step) - 1;
        Code code = code_of(more & is_coded, k & is_coded);
        put(to, (Code){(code.bits & is_coded) << 1 | (step < 0), (code.count & is_coded) + 1});
        s->list[misfits] = i;
        misfits += (more & ~is_coded) != 0;
    }
    put_list(to, s->list, misfits);
    for (uint32_t i = 0; i < misfits; i++) put(to, code_of(__builtin_abs(step_at(base, target, s->places[s->list[i]], width)) - 2, 0));
}

// Writes to `s->steps`, and returns the length. It is `size` where a sample shows that steps would gain little.
INLINE int64_t make_steps(Lanes lanes, DeltaScratch *s, const uint8_t *base, const uint8_t *target, uint32_t size, int head, int width) {
    Writer to = {s->steps, 0, 0};
    Scale scale;
    if (head) *to.next++ = target[0];
    if ((size - head) % width) *to.next++ = target[size - 1];
    base += head, target += head;
    uint32_t count = (size - head) / width, changes = find_changes(lanes, s, base, target, count, width);
    if (choose_scale(base, target, s->places, changes, &scale, width) > size - size / 4) return size;
    put_places(lanes, s, &to, base, count, changes, width);
    put_changes(s, &to, base, target, changes, scale, width);
    return to.next + (to.count > 0) - s->steps;
}

// A small step in a value of 16 bits changes its first byte and not its second, so those places show how values lie.
INLINE int choose_kind(Lanes lanes, const uint8_t *base, const uint8_t *target, uint32_t size) {
    const uint64_t evens = 0x5555555555555555;
    uint8_t spare[2][2 * ROW];
    int even = 0, odd = 0;
    uint64_t any = 0;
    // It begins in the middle, away from any header.
    for (uint32_t seen = 0, first = size / 2 / ROW * ROW; seen < size && even + odd < WIDTH_VOTES; seen += ROW, first += ROW) {
        if (first >= size) first = 0;
        const uint8_t *old = row_at(base, first, size, spare[0], 1), *new = row_at(target, first, size, spare[1], 1);
        prefetch(old, 1), prefetch(new, 1);
        uint64_t changed = lanes.differing(old, new, 1), last = changed & ~changed >> 1;
        any |= changed, even += __builtin_popcountll(last & evens), odd += __builtin_popcountll(last & ~evens);
    }
    return !any ? SAME : even >= 4 * odd ? WORDS : odd >= 4 * even ? ODD_WORDS : BYTES;
}

INLINE int64_t make_block(Lanes lanes, int64_t instructions, DeltaScratch *s, const uint8_t *base, const uint8_t *target, int64_t size,
                          uint8_t *entry) {
    int kind = *entry++ = choose_kind(lanes, base, target, size);
    if (kind == SAME) return 1;
    int64_t length = kind == BYTES ? make_steps(lanes, s, base, target, size, 0, 1) : make_steps(lanes, s, base, target, size, kind == ODD_WORDS, 2);
    int64_t room = smaller(length, size) - LENGTH_BYTES - 1;
    int64_t packed = length > size / 2 && room > 0 ? codec_pack(instructions, target, size, entry + LENGTH_BYTES, room) : 0;
    if (packed) return entry[-1] = PACKED, memcpy(entry, &packed, LENGTH_BYTES), 1 + LENGTH_BYTES + packed;
    if (length >= size) return entry[-1] = PLAIN, memcpy(entry, target, size), 1 + size;
    return memcpy(entry, s->steps, length), 1 + length;
}

// ---- Applying

// Returns the count, or -1 unless all the numbers are below `limit`.
INLINE int64_t get_list(Reader *from, uint32_t *list, uint32_t limit) {
    uint32_t count = get_code(from, 5);
    if (count > limit) return -1;
    uint64_t next = 0;
    int k = count ? get(from, 4) : 0;
    for (uint32_t i = 0; i < count; i++) next += get_code(from, k), list[i] = next++;
    return next > limit ? -1 : (int64_t)count;
}

// Fills `s->places`, and returns how many there are, or -1. It copies the base to the target on its way.
INLINE int64_t get_places(Lanes lanes, DeltaScratch *s, Reader *from, const uint8_t *base, uint8_t *target, uint32_t count, int width) {
    uint8_t tops[CLASSES - 1];
    EACH(class, CLASSES - 1) tops[class] = class ? smaller((int64_t)tops[class - 1] + get_code(from, 1), 255) : get(from, 8);
    size_t rows = classify(lanes, s, base, count, tops, target == base ? NULL : target, width);
    memset(s->changed, 0, rows * sizeof *s->changed);
    for (int class = 0; class < CLASSES; class++) {
        uint8_t *bytes = memset(s->map, -(int)get(from, 1), count / 8 + 16);
        int64_t listed = get_list(from, s->list, count);
        if (listed < 0) return -1;
        for (int64_t i = 0; i < listed; i++) bytes[s->list[i] / 8] ^= 1 << s->list[i] % 8;
        uint64_t *members = s->members[class], used = 0;
        EACH_ROW(row, rows) {
            uint64_t mask = members[row], *map = s->map + used / ROW;
            s->changed[row] |= lanes.scatter(map[0] >> used % ROW | map[1] << 1 << ~used % ROW, mask);
            used += __builtin_popcountll(mask);
        }
    }
    uint32_t *end = s->places;
    for (size_t row = 0; row < rows; row++) end = lanes.list_bits(end, s->changed[row], row * ROW);
    return end - s->places;
}

INLINE bool get_changes(DeltaScratch *s, Reader *from, uint8_t *values, uint32_t changes, int width) {
    Scale scale;
    scale.shift = get(from, 4), scale.bias = get(from, 9);
    for (uint32_t i = 0; i < changes; i++) {
        uint64_t bits = ahead(from);
        uint32_t place = s->places[i], value = value_at(values, place, width), down = -(bits & 1);
        int k = k_of(scale, key_of(value, width)), is_coded = ~(k >> 31);
        Code more = value_of(bits >> 1 | (k < 0), k & is_coded);
        from->at += more.count - is_coded;
        set_value(values, place, value + (((more.bits + 1) ^ down) - down), width);
        s->places[i] = place << 1 | (down & 1);
    }
    int64_t misfits = get_list(from, s->list, changes);
    for (int64_t i = 0; i < misfits; i++) {
        uint32_t place = s->places[s->list[i]] >> 1, down = -(s->places[s->list[i]] & 1);
        set_value(values, place, value_at(values, place, width) + (((get_code(from, 0) + 1) ^ down) - down), width);
    }
    return misfits >= 0;
}

// Like `apply_block`.
INLINE int64_t apply_steps(Lanes lanes, DeltaScratch *s, const uint8_t *base, Reader from, uint8_t *target, uint32_t size, int head, int width) {
    if (head) target[0] = get(&from, 8);
    if ((size - head) % width) target[size - 1] = get(&from, 8);
    int64_t changes = get_places(lanes, s, &from, base + head, target + head, (size - head) / width, width);
    if (changes < 0 || !get_changes(s, &from, target + head, changes, width) || from.at > 8 * from.length) return -1;
    return (from.at + 7) / 8;
}

// Returns the entry's length, or -1 if it is malformed or longer than `left`, which is positive.
INLINE int64_t apply_block(Lanes lanes, int64_t instructions, DeltaScratch *s, const uint8_t *base, const uint8_t *entry, int64_t left,
                           uint8_t *target, int64_t size) {
    Reader from = {entry, left, 8};
    switch (*entry) {
    case SAME: return memmove(target, base, size), 1;
    case PLAIN: return size < left ? memcpy(target, entry + 1, size), 1 + size : -1;
    case PACKED: {
        int64_t packed = get(&from, 8 * LENGTH_BYTES), length = 1 + LENGTH_BYTES + packed;
        return length > left || codec_unpack(instructions, entry + 1 + LENGTH_BYTES, packed, target, size) ? -1 : length;
    }
    case BYTES: return apply_steps(lanes, s, base, from, target, size, 0, 1);
    case WORDS:
    case ODD_WORDS: return apply_steps(lanes, s, base, from, target, size, *entry == ODD_WORDS, 2);
    default: return -1;
    }
}

// ---- One copy of it all for each instruction set

typedef int64_t Make(DeltaScratch *, const uint8_t *, const uint8_t *, int64_t, uint8_t *);
typedef int64_t Apply(DeltaScratch *, const uint8_t *, const uint8_t *, int64_t, uint8_t *, int64_t);

#define COMPILE_FOR(TARGET, lanes, instructions)                                                                                     \
    TARGET __attribute__((flatten)) static int64_t make_##lanes(DeltaScratch *s, const uint8_t *base, const uint8_t *target,         \
                                                                int64_t size, uint8_t *entry) {                                      \
        return make_block(lanes, instructions, s, base, target, size, entry);                                                        \
    }                                                                                                                                \
    TARGET __attribute__((flatten)) static int64_t apply_##lanes(DeltaScratch *s, const uint8_t *base, const uint8_t *entry,         \
                                                                 int64_t left, uint8_t *target, int64_t size) {                      \
        return apply_block(lanes, instructions, s, base, entry, left, target, size);                                                 \
    }

COMPILE_FOR(, portable, CODEC_PORTABLE)
#ifdef __x86_64__
COMPILE_FOR(AVX2, avx2, CODEC_AVX2)
COMPILE_FOR(AVX512, avx512, CODEC_AVX512)
static Make *const makers[] = {make_portable, make_avx2, make_avx512};
static Apply *const appliers[] = {apply_portable, apply_avx2, apply_avx512};
#else
static Make *const makers[] = {make_portable};
static Apply *const appliers[] = {apply_portable};
#endif

int64_t delta_make(int64_t instructions, DeltaScratch *scratch, const uint8_t *base, const uint8_t *target, int64_t size,
                   uint8_t *record) {
    int64_t length = 0;
    for (int64_t at = 0; at < size; at += BLOCK)
        length += makers[instructions](scratch, base + at, target + at, smaller(BLOCK, size - at), record + length);
    return length;
}

// Fills `target`, or else compares with `expected`.
static bool apply_record(int64_t instructions, DeltaScratch *s, const uint8_t *base, const uint8_t *record, int64_t length,
                         uint8_t *target, const uint8_t *expected, int64_t size) {
    for (int64_t at = 0; at < size; at += BLOCK) {
        int64_t block = smaller(BLOCK, size - at);
        int64_t used = length > 0 ? appliers[instructions](s, base + at, record, length, target ? target + at : s->steps, block) : -1;
        if (used < 0 || (!target && memcmp(s->steps, expected + at, block))) return false;
        record += used, length -= used;
    }
    return !length;
}

int64_t delta_apply(int64_t instructions, DeltaScratch *scratch, const uint8_t *base, const uint8_t *record, int64_t length,
                    uint8_t *target, int64_t size) {
    return apply_record(instructions, scratch, base, record, length, target, NULL, size) ? 0 : -1;
}

int64_t delta_gives(int64_t instructions, DeltaScratch *scratch, const uint8_t *base, const uint8_t *record, int64_t length,
                    const uint8_t *target, int64_t size) {
    return apply_record(instructions, scratch, base, record, length, NULL, target, size);
}
