// A file's chunks: which are held, and reading and writing them. files.py has the same fields.
//
// Failures are returned as negative error numbers.

#pragma once
#include "caps.h"

enum { HASH_BYTES = 32, CHUNK_LIST = -1, HUGE_BYTES = 2 << 20 };

typedef struct {
    int64_t bytes, chunk_bytes;
    _Atomic uint8_t *held;  // The chunk map: a byte for each piece from CHUNK_LIST on. NULL if the file is whole.
    uint8_t *chunk_list;
    _Atomic int64_t writers;  // How many threads are in a write, or wait to be.
    _Atomic int64_t is_withdrawn;
    _Atomic int64_t refusals;  // How often in a row `pages_take` has been of no use.
    _Atomic(uint8_t *) read_back;  // If set, chunks are written directly. It has a byte for each that has been read back.
    uint8_t digest[HASH_BYTES];
    pthread_mutex_t writing;  // The file takes one write at a time, and threads would spin on its own lock.
    _Atomic bool is_direct;  // Its descriptor bypasses the page cache. It is set under `writing`, and stays.
} File;

// How to reach a file. A path is opened for each use, so that nothing holds its space once it is deleted.
typedef struct {
    int64_t descriptor;
    const char *path;
} Place;

static inline int64_t offset_of(const File *file, int64_t index) { return least(index * file->chunk_bytes, file->bytes); }
int64_t piece_bytes(const File *file, int64_t index);
static inline bool file_holds(const File *file, int64_t index) { return !file->held || file->held[index]; }

// Whether these are the piece's plain bytes. For a chunk, the file must hold its chunk list.
bool piece_matches(int64_t instructions, const File *file, int64_t index, const uint8_t *plain);

// Takes a chunk list that matches.
void file_learn(File *file, const uint8_t *chunk_list);

// Gives -EBADMSG if the chunk is read back, and differs.
int64_t chunk_write(File *file, const Place *place, int64_t index, const uint8_t *from);
int64_t chunk_read(const File *file, const Place *place, int64_t index, uint8_t *into);
