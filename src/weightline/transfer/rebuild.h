// Making a file's chunks from the files of an earlier version and deltas. rebuild.py has the fields above "Private".

#pragma once
#include "delta.h"
#include "exchange.h"
#include "pages.h"

enum { MOST_HOPS = 32 };

typedef struct Input Input;

// From `start` up to the next stretch, a file is coded against `from` at `offset`, or against zeros if that is NULL.
typedef struct {
    int64_t start, offset;
    const Input *from;
} Stretch;

// A file that is on the disk, or one that its delta file makes.
struct Input {
    const char *path, *later_path;  // A staged file moves to the second.
    int64_t bytes, chunk_bytes;
    const int64_t *records;    // Where each chunk's record begins in the delta file, and the last ends. Or NULL.
    const Stretch *stretches;  // One more follows them, which starts at `bytes`.
    int64_t stretch_count;
};

// One thread's.
typedef struct {
    Exchange *exchange;
    const Cap *cores;
    int64_t instructions;
    DeltaScratch *scratch;
    uint8_t *room;  // Of MOST_HOPS + 2 slots: a chunk for each hop, and then a record.
    int64_t slot_bytes;
    double paid_s;
    // Private:
    struct { const Input *of; int64_t index; } in_slot[MOST_HOPS];
    int effort;
    Pages pages;
} Rebuilder;

// Stores those of the chunks that come out right, and leaves the others lacking. It fails only if a write does.
int64_t rebuilder_run(Rebuilder *rebuilder, File *file, const Place *place, const Input *input, int64_t first, int64_t end);

// Lets go of the last file.
void rebuilder_close(Rebuilder *rebuilder);
