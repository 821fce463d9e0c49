// The functions that pages.h describes.

#define _GNU_SOURCE
#include "pages.h"

#include <errno.h>
#include <fcntl.h>
#include <linux/magic.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/vfs.h>
#include <unistd.h>

enum {
    LEAST_BYTES = 4 << 20,  // Each collapse interrupts every core, so a slow link's short runs make none.
    MOST_REFUSALS = 4,
    COLLAPSE = 25,  // MADV_COLLAPSE, from Linux 6.1.
};

// Small pages cost at least the first, and later the second more than huge ones, to read and to free.
static const double LEAST_SMALL_S = 0.5, SAVED_LATER_S = 0.3;
static const double FORGETTING = 0.98;  // With each run, so that huge pages are tried again.

void pages_close(Pages *pages) {
    if (pages->file) munmap(pages->room, pages->file->bytes + HUGE_BYTES);
    pages->file = NULL;
}

// The mapping begins on a huge page, and is never touched.
static bool map(Pages *pages, const File *file, int descriptor) {
    if (pages->file != file) {
        pages_close(pages);
        uint8_t *room = mmap(NULL, file->bytes + HUGE_BYTES, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
        if (room == MAP_FAILED) return false;
        pages->file = file, pages->room = room;
        pages->mapped = mmap(room + -(uintptr_t)room % HUGE_BYTES, file->bytes, PROT_READ, MAP_SHARED | MAP_FIXED, descriptor, 0);
    }
    return pages->mapped != MAP_FAILED;
}

// Gives that range huge pages, as far as it is a hole.
static bool collapse(uint8_t *mapped, int descriptor, int64_t start, int64_t length) {
    off_t data = lseek(descriptor, start, SEEK_DATA);
    if (data >= 0 && !(length = least(length, (data - start) & -HUGE_BYTES))) return true;
    for (int64_t at = start; at < start + length; at += HUGE_BYTES)
        if (fallocate(descriptor, 0, at, 1)) return false;  // The kernel collapses no range that is all hole.
    bool works = !madvise(mapped + start, length, COLLAPSE) || errno == EAGAIN;
    madvise(mapped + start, length, MADV_DONTNEED);  // Or they would count as this process's memory.
    return works;
}

// Huge pages are the dearer ones where memory must be compacted for them, or a hypervisor has taken the free ones back.
static bool take_cheaper(Pages *pages, int descriptor, int64_t start, int64_t length) {
    if ((pages->takes_small = pages->huge_s > later(pages->small_s, LEAST_SMALL_S) + SAVED_LATER_S))
        return pages->huge_s *= FORGETTING, true;
    double began = thread_s();
    bool works = collapse(pages->mapped, descriptor, start, length);
    pages->huge_s += ((thread_s() - began) * 1e9 / length - pages->huge_s) / 2;
    return works;
}

// ext4 and XFS give a large write large pages by themselves, but are faster if its blocks are there. The store
// allocates whole files, except while a victim's blocks are still being freed.
static bool make_ready(Pages *pages, const File *file, int descriptor, int64_t start, int64_t length) {
    struct statfs system;
    struct stat status;
    if (fstatfs(descriptor, &system) || fstat(descriptor, &status) || status.st_blocks * 512 >= status.st_size) return false;
    if (system.f_type != TMPFS_MAGIC) return !fallocate(descriptor, 0, start, length);
    return map(pages, file, descriptor) && take_cheaper(pages, descriptor, start, length);
}

int64_t pages_take(Pages *pages, File *file, const Place *place, int64_t first, int64_t end, int64_t most_bytes) {
    if (file->refusals >= MOST_REFUSALS || place->path) return end;
    if ((end - first) * file->chunk_bytes >= most_bytes + LEAST_BYTES) end = first + (most_bytes - 1) / file->chunk_bytes + 1;
    if (offset_of(file, end) - offset_of(file, first) < LEAST_BYTES) return end;
    int64_t start = (offset_of(file, first) + HUGE_BYTES - 1) & -HUGE_BYTES;
    int64_t length = (least(offset_of(file, end) + HUGE_BYTES - 1, file->bytes) & -HUGE_BYTES) - start;
    file->refusals = make_ready(pages, file, place->descriptor, start, length) ? 0 : file->refusals + 1;
    return end;
}

int64_t pages_write(Pages *pages, File *file, const Place *place, int64_t index, const uint8_t *from) {
    double began = pages->takes_small ? thread_s() : 0;
    int64_t error = chunk_write(file, place, index, from);
    if (began) pages->small_s += ((thread_s() - began) * 1e9 / file->chunk_bytes - pages->small_s) / 8;
    return error;
}
