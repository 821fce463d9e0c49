// The functions that chunks.h describes.

#define _GNU_SOURCE
#include "chunks.h"

#include <errno.h>
#include <fcntl.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>

enum { SECTOR_BYTES = 4096 };  // The largest for which the store asks for direct writes.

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

// A read may ask for `padding` bytes more, which lie beyond the file's end.
static int64_t move(int descriptor, uint8_t *bytes, int64_t at, int64_t size, int64_t padding, bool writing) {
    for (int64_t end = at + size; at < end;) {
        ssize_t moved = writing ? pwrite(descriptor, bytes, end - at, at) : pread(descriptor, bytes, end + padding - at, at);
        if (moved > 0) at += moved, bytes += moved;
        else if (!moved || errno != EINTR) return moved ? -errno : -ENODATA;
    }
    return 0;
}

static int64_t move_chunk(const File *file, const Place *place, int64_t index, uint8_t *bytes, bool writing) {
    int descriptor = place->path ? open(place->path, (writing ? O_WRONLY : O_RDONLY) | O_CLOEXEC) : place->descriptor;
    if (descriptor < 0) return -errno;
    int64_t error = move(descriptor, bytes, offset_of(file, index), piece_bytes(file, index), 0, writing);
    if (place->path) close(descriptor);
    return error;
}

static pthread_key_t rooms;
__attribute__((constructor)) static void make_rooms(void) { pthread_key_create(&rooms, free); }

// This thread's room for one chunk, which is one huge page, so that the disk gets it in one piece.
static uint8_t *aligned_room(void) {
    uint8_t *room = pthread_getspecific(rooms);
    if (!room && (room = aligned_alloc(HUGE_BYTES, HUGE_BYTES)))
        madvise(room, HUGE_BYTES, MADV_HUGEPAGE), pthread_setspecific(rooms, room);
    return room;
}

static int64_t read_directly(const File *file, int descriptor, int64_t index, uint8_t *room) {
    int64_t size = piece_bytes(file, index);
    return room ? move(descriptor, room, offset_of(file, index), size, -size & (SECTOR_BYTES - 1), false) : -ENOMEM;
}

// A file's last chunk is written to the end of its sector, and the file is then cut back.
static int64_t write_directly(File *file, int descriptor, int64_t index, const uint8_t *from) {
    int64_t size = piece_bytes(file, index), padding = -size & (SECTOR_BYTES - 1), error;
    uint8_t *room = aligned_room(), *source = (uint8_t *)from, *read_back = file->read_back;
    if (!room) return -ENOMEM;
    if (padding || (uintptr_t)from % SECTOR_BYTES) source = memcpy(room, from, size), memset(room + size, 0, padding);
    read_back[index] = false;
    if ((error = move(descriptor, source, offset_of(file, index), size + padding, 0, true))) return error;
    if (padding && ftruncate(descriptor, file->bytes)) return -errno;
    if ((error = read_directly(file, descriptor, index, room))) return error;
    return (read_back[index] = !memcmp(room, from, size)) ? 0 : -EBADMSG;
}

int64_t chunk_write(File *file, const Place *place, int64_t index, const uint8_t *from) {
    file->writers++;
    pthread_mutex_lock(&file->writing);
    // A write lease allows only one open file, so its other users go past the cache too.
    if (file->read_back && !file->is_direct) file->is_direct = !fcntl(place->descriptor, F_SETFL, O_DIRECT);
    bool is_direct = file->is_direct;
    int64_t error = is_direct ? 0 : move_chunk(file, place, index, (uint8_t *)from, true);
    pthread_mutex_unlock(&file->writing);
    if (is_direct) error = write_directly(file, place->descriptor, index, from);
    file->writers--;
    return error;
}

int64_t chunk_read(const File *file, const Place *place, int64_t index, uint8_t *into) {
    int64_t error = file->is_direct && !place->path ? -EINVAL : move_chunk(file, place, index, into, false);
    if (error != -EINVAL || !file->read_back || place->path) return error;  // It may have become direct just now.
    uint8_t *room = aligned_room();
    if (!(error = read_directly(file, place->descriptor, index, room))) memcpy(into, room, piece_bytes(file, index));
    return error;
}
