// Making a file's next writes cheap: huge pages on a tmpfs, and blocks on a disk. journal/fresh-pages.md has the costs.

#pragma once
#include "chunks.h"

// What one thread has lately paid for a tmpfs's pages, in seconds of processor time a GB.
typedef struct {
    double huge_s, small_s;
    bool takes_small;
    // The file that it has mapped. Mapping each run anew would make the process's threads wait for each other.
    const File *file;
    uint8_t *room, *mapped;
} Pages;

// Readies about `most_bytes` of these chunks, which are about to be written, and returns where it stopped. It changes no byte.
int64_t pages_take(Pages *pages, File *file, const Place *place, int64_t first, int64_t end, int64_t most_bytes);

// Lets go of the file.
void pages_close(Pages *pages);

// As `chunk_write`.
int64_t pages_write(Pages *pages, File *file, const Place *place, int64_t index, const uint8_t *from);
