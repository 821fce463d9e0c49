// Codes a chunk as its differences from as many bytes of an earlier version. delta.c describes the format.

#pragma once
#include <stdint.h>

// Working memory for one thread, aligned to 8 bytes. It need not be cleared, and sparse changes touch little of it.
typedef struct DeltaScratch DeltaScratch;
int64_t delta_scratch_bytes(void);

// The room that `delta_make` needs for a chunk of this size. No record is longer.
int64_t delta_room(int64_t size);

// Writes the chunk's record, and returns its length. `instructions` are as in codec.h.
int64_t delta_make(int64_t instructions, DeltaScratch *scratch, const uint8_t *base, const uint8_t *target, int64_t size,
                   uint8_t *record);

// Fills `target`, which may be `base` itself, and returns 0, or returns -1 if `record` is malformed. Both inputs may hold
// anything, and only the chunk's hash shows that the result is right.
int64_t delta_apply(int64_t instructions, DeltaScratch *scratch, const uint8_t *base, const uint8_t *record, int64_t length,
                    uint8_t *target, int64_t size);

// Whether applying the record gives `target`. It compares each block while that is in the processor's cache.
int64_t delta_gives(int64_t instructions, DeltaScratch *scratch, const uint8_t *base, const uint8_t *record, int64_t length,
                    const uint8_t *target, int64_t size);
