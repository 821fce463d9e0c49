// The functions that chunks.h describes.

#define _GNU_SOURCE
#include "chunks.h"

#include <errno.h>
#include <fcntl.h>
#include <linux/magic.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/vfs.h>
#include <unistd.h>

enum {
    HUGE_BYTES = 2 << 20,
    LEAST_READY_BYTES = 4 << 20,  // Each collapse interrupts every core, so a slow link's short runs make none.
    MOST_READY_BYTES = 16 << 20,
    MOST_REFUSALS = 4,
    COLLAPSE = 25,  // MADV_COLLAPSE, from Linux 6.1.
};

void hash_piece(int64_t instructions, const uint8_t *bytes, int64_t size, uint8_t *hash);

static int64_t offset_of(const File *file, int64_t index) { return least(index * file->chunk_bytes, file->bytes); }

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

// Gives that range of a tmpfs huge pages, as far as it is a hole. The mapping is never touched.
static bool collapse(int descriptor, int64_t start, int64_t length) {
    off_t data = lseek(descriptor, start, SEEK_DATA);
    if (data >= 0 && !(length = least(length, (data - start) & -HUGE_BYTES))) return true;
    for (int64_t at = start; at < start + length; at += HUGE_BYTES)
        if (fallocate(descriptor, 0, at, 1)) return false;  // The kernel collapses no range that is all hole.
    uint8_t *room = mmap(NULL, length + HUGE_BYTES, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    if (room == MAP_FAILED) return false;
    void *mapped = mmap(room + -(uintptr_t)room % HUGE_BYTES, length, PROT_READ, MAP_SHARED | MAP_FIXED, descriptor, start);
    bool works = mapped != MAP_FAILED && (!madvise(mapped, length, COLLAPSE) || errno == EAGAIN);
    munmap(room, length + HUGE_BYTES);
    return works;
}

// ext4 and XFS give a large write large pages by themselves, but are faster if its blocks are there. The store
// allocates whole files, except while a victim's blocks are still being freed.
static bool make_ready(int descriptor, int64_t start, int64_t length) {
    struct statfs system;
    struct stat status;
    if (fstatfs(descriptor, &system) || fstat(descriptor, &status) || status.st_blocks * 512 >= status.st_size) return false;
    return system.f_type == TMPFS_MAGIC ? collapse(descriptor, start, length) : !fallocate(descriptor, 0, start, length);
}

int64_t chunks_take_pages(File *file, const Place *place, int64_t first, int64_t end) {
    if (file->refusals >= MOST_REFUSALS || place->path) return end;
    if ((end - first) * file->chunk_bytes >= MOST_READY_BYTES + LEAST_READY_BYTES)
        end = first + (MOST_READY_BYTES + file->chunk_bytes - 1) / file->chunk_bytes;
    if (offset_of(file, end) - offset_of(file, first) < LEAST_READY_BYTES) return end;
    int64_t start = (offset_of(file, first) + HUGE_BYTES - 1) & -HUGE_BYTES;
    int64_t length = (least(offset_of(file, end) + HUGE_BYTES - 1, file->bytes) & -HUGE_BYTES) - start;
    file->refusals = make_ready(place->descriptor, start, length) ? 0 : file->refusals + 1;
    return end;
}
