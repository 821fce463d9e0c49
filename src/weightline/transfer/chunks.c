// Moves a run of neighbouring chunks between a connection and a file. chunks.py is the caller.
//
// Each chunk goes through all its steps while it is in the processor's cache, and the whole run takes one turn at
// the GIL. Anything but a chunk that is simply next ends the run, and is left for Python to deal with. That includes
// failures of the connection, which the flow keeps. Failures of the file are returned as negative error numbers.

#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <pthread.h>
#include <stdbool.h>
#include <string.h>
#include <unistd.h>

#include "codec.h"
#include "pump.h"

enum {
    HASH_BYTES = 32,
    SEND_MS = 20,     // A peer that takes nothing for so long is waited for with no file open.
    LEAST_GAIN = 50,  // A chunk must shrink by one part in so many. Less does not pay for unpacking it.
};

int64_t hash_whole_chunk(int64_t instructions, const uint8_t *chunk, int64_t size, uint8_t *hash);

typedef struct {
    int64_t file;
    int64_t offset;
    int64_t chunk_bytes;
    int64_t end;  // The offset after the last chunk, which may be short.
    int64_t instructions;
    uint8_t *scratch;  // Room for one plain chunk.
    pthread_mutex_t *writing;  // The file takes one write at a time, and threads would spin on its own lock.
    // The results:
    int64_t chunks;
    int64_t wire_bytes;
    int64_t is_wrong;  // The next chunk did not give its hash.
    int64_t waited_ns;
    int64_t thread_ns;  // Python would often be put off its core, with the GIL, if it read this clock itself.
    double starved_s;
} Run;

typedef void Hasher(const uint8_t *chunk, int64_t size, uint8_t *hash);

typedef struct {
    const uint8_t *bytes;
    int64_t size;
} Span;

static int64_t next_chunk_bytes(const Run *run) {
    return run->end - run->offset < run->chunk_bytes ? run->end - run->offset : run->chunk_bytes;
}

static void advance(Run *run, int64_t wire_bytes) {
    run->offset += next_chunk_bytes(run);
    run->chunks++;
    run->wire_bytes += wire_bytes;
}

static int64_t write_next(const Run *run, const uint8_t *from) {
    int64_t error = 0;
    if (run->writing) pthread_mutex_lock(run->writing);
    for (int64_t done = 0, size = next_chunk_bytes(run); done < size && !error;) {
        ssize_t written = pwrite(run->file, from + done, size - done, run->offset + done);
        if (written >= 0) done += written;
        else if (errno != EINTR) error = -errno;
    }
    if (run->writing) pthread_mutex_unlock(run->writing);
    return error;
}

static int64_t read_next(const Run *run, const char *path, uint8_t *into) {
    int file = path ? open(path, O_RDONLY | O_CLOEXEC) : run->file;
    if (file < 0) return -errno;
    int64_t error = 0;
    for (int64_t done = 0, size = next_chunk_bytes(run); done < size && !error;) {
        ssize_t got = pread(file, into + done, size - done, run->offset + done);
        if (got > 0) done += got;
        else error = got ? -errno : -ENODATA;
    }
    if (path) close(file);
    return error;
}

// A chunk is packed if it is shorter than its plain bytes. Nothing is written unless they give the chunk's hash.
static int64_t store_next(Run *run, Span chunk, const uint8_t *hashes, Hasher *hash_any_size) {
    int64_t size = next_chunk_bytes(run);
    const uint8_t *plain = chunk.size == size ? chunk.bytes : run->scratch;
    uint8_t hash[HASH_BYTES] = {0};
    run->is_wrong = true;
    if (chunk.size != size && codec_unpack(run->instructions, chunk.bytes, chunk.size, run->scratch, size)) return 0;
    if (!hash_whole_chunk(run->instructions, plain, size, hash)) hash_any_size(plain, size, hash);
    if (memcmp(hash, hashes + run->chunks * HASH_BYTES, HASH_BYTES)) return 0;
    run->is_wrong = false;
    int64_t error = write_next(run, plain);
    if (!error) advance(run, chunk.size);
    return error;
}

// Stores the chunks that have `arrived`, and then any that `flow` brings. It waits for none after `wait_ms`, but a
// machine that is behind its source finds them waiting, so its runs grow and cost less.
int64_t chunks_store(Run *run, const uint8_t *hashes, Hasher *hash_any_size, const Span *arrived, int64_t count,
                     Flow *flow, int64_t wait_ms) {
    int64_t error = 0, deadline_ns = pump_clock_ns(CLOCK_MONOTONIC) + wait_ms * 1000000;
    while (!error && !run->is_wrong && run->offset < run->end) {
        if (run->chunks < count) {
            error = store_next(run, arrived[run->chunks], hashes, hash_any_size);
            continue;
        }
        int64_t began_ns = pump_clock_ns(CLOCK_MONOTONIC);
        if (!flow) break;
        pump_receive(flow, began_ns < deadline_ns ? (deadline_ns - began_ns) / 1000000 : 0, run->chunks ? run->wire_bytes / run->chunks : 0);
        run->waited_ns += pump_clock_ns(CLOCK_MONOTONIC) - began_ns;
        if (!flow->end || flow->bytes[0] != KIND_PIECE || pump_body_bytes(flow) > next_chunk_bytes(run)) break;
        flow->end = flow->done = 0;
        run->starved_s += pump_starved_s(flow);
        error = store_next(run, (Span){flow->bytes + HEADER_BYTES, pump_body_bytes(flow)}, hashes, hash_any_size);
        if (error) flow->error = error;  // That frame is gone, so the next would be taken for it.
    }
    run->thread_ns = pump_clock_ns(CLOCK_THREAD_CPUTIME_ID);
    return error;
}

// Sends chunks through a flow that has nothing queued, packing them if the run has a scratch. The last may be left
// queued. If `path` is given, it is opened for each.
int64_t chunks_send(Run *run, const char *path, Flow *flow) {
    uint8_t *body = flow->bytes + HEADER_BYTES;
    while (run->offset < run->end) {
        int64_t size = next_chunk_bytes(run), error = read_next(run, path, run->scratch ? run->scratch : body);
        if (error) return error;
        if (run->scratch) {
            int64_t packed = codec_pack(run->instructions, run->scratch, size, body, size - 1 - size / LEAST_GAIN);
            if (packed) size = packed;
            else memcpy(body, run->scratch, size);
        }
        pump_queue(flow, KIND_PIECE, size, run->chunks ? 0 : run->starved_s);
        advance(run, size);
        if (pump_send(flow, SEND_MS)) break;
    }
    run->thread_ns = pump_clock_ns(CLOCK_THREAD_CPUTIME_ID);
    return 0;
}
