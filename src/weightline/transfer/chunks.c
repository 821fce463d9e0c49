// The functions that chunks.h describes.

#define _GNU_SOURCE
#include "chunks.h"

#include <errno.h>
#include <fcntl.h>
#include <string.h>
#include <unistd.h>

void hash_piece(int64_t instructions, const uint8_t *bytes, int64_t size, uint8_t *hash);

int64_t piece_bytes(const File *file, int64_t index) {
    if (index == CHUNK_LIST) return (file->bytes + file->chunk_bytes - 1) / file->chunk_bytes * HASH_BYTES;
    return offset_of(file, index + 1) - offset_of(file, index);
}

bool piece_matches(int64_t instructions, const File *file, int64_t index, const uint8_t *plain) {
    uint8_t hash[HASH_BYTES];
    hash_piece(instructions, plain, piece_bytes(file, index), hash);
    return !memcmp(hash, index == CHUNK_LIST ? file->digest : file->chunk_list + index * HASH_BYTES, HASH_BYTES);
}

void file_learn(File *file, const uint8_t *chunk_list) {
    if (file->held[CHUNK_LIST]) return;
    pthread_mutex_lock(&file->writing);
    if (!file->held[CHUNK_LIST]) memcpy(file->chunk_list, chunk_list, piece_bytes(file, CHUNK_LIST));
    file->held[CHUNK_LIST] = true;
    pthread_mutex_unlock(&file->writing);
}

static int64_t move_chunk(const File *file, const Place *place, int64_t index, uint8_t *bytes, bool writing) {
    int descriptor = place->path ? open(place->path, (writing ? O_WRONLY : O_RDONLY) | O_CLOEXEC) : place->descriptor;
    if (descriptor < 0) return -errno;
    int64_t error = 0;
    for (int64_t at = offset_of(file, index), end = offset_of(file, index + 1); at < end && !error;) {
        ssize_t moved = writing ? pwrite(descriptor, bytes, end - at, at) : pread(descriptor, bytes, end - at, at);
        if (moved > 0) at += moved, bytes += moved;
        else if (!moved || errno != EINTR) error = moved ? -errno : -ENODATA;
    }
    if (place->path) close(descriptor);
    return error;
}

int64_t chunk_write(File *file, const Place *place, int64_t index, const uint8_t *from) {
    file->writers++;
    pthread_mutex_lock(&file->writing);
    int64_t error = move_chunk(file, place, index, (uint8_t *)from, true);
    pthread_mutex_unlock(&file->writing);
    file->writers--;
    return error;
}

int64_t chunk_read(const File *file, const Place *place, int64_t index, uint8_t *into) {
    return move_chunk(file, place, index, into, false);
}
