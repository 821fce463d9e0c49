// Sends random files through pump.c and chunks.c, damages the bytes on their way, and hands them to the receiver in
// random portions. Every buffer has its exact size, for the sanitizers to watch.
// Usage: fuzz_chunks SEED ROUNDS. It prints how many files arrived whole, and how many were cut off.

#define _GNU_SOURCE
#include "chunks.c"

#include <assert.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/socket.h>

int64_t pump_can_seal(void);

static long below(long limit) { return random() % limit; }

// Stands for the `blake3` package. It need only tell these chunks from damaged ones.
static void hash_any_size(const uint8_t *chunk, int64_t size, uint8_t *hash) {
    uint64_t sum = size;
    for (int64_t at = 0; at < size; at++) sum = (sum ^ chunk[at]) * 0x100000001b3;
    memset(hash, 0, HASH_BYTES);
    memcpy(hash, &sum, sizeof sum);
}

static Flow new_flow(int socket, int64_t tag_bytes, int64_t body_bytes) {
    int64_t capacity = HEADER_BYTES + body_bytes + tag_bytes;
    return (Flow){.socket = socket, .tag_bytes = tag_bytes, .bytes = malloc(capacity), .capacity = capacity, .key = {7}};
}

// Sends the whole run, and returns how many bytes that put on the wire.
static long record(Run run, int64_t tag_bytes, uint8_t *wire, long room) {
    int ends[2], least = 1;
    assert(!socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, ends));
    if (!below(200)) setsockopt(ends[0], SOL_SOCKET, SO_SNDBUF, &least, sizeof least);  // Then the sends time out.
    Flow flow = new_flow(ends[0], tag_bytes, run.chunk_bytes);
    long length = 0;
    while (run.offset < run.end || flow.end) {
        if (flow.end) pump_send(&flow, 0);
        else assert(!chunks_send(&run, NULL, &flow));
        assert(!flow.error && flow.end <= flow.capacity);
        for (long got; (got = read(ends[1], wire + length, room - length)) > 0;) length += got;
    }
    assert(length == run.wire_bytes + run.chunks * (HEADER_BYTES + tag_bytes));
    close(ends[0]), close(ends[1]), free(flow.bytes);
    return length;
}

// Stores what it can of those bytes.
static void replay(Run *run, const uint8_t *hashes, int64_t tag_bytes, const uint8_t *wire, long length) {
    int ends[2];
    assert(!socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, ends));
    Flow flow = new_flow(ends[1], tag_bytes, run->chunk_bytes);
    for (long at = 0; run->offset < run->end && !run->is_wrong && !flow.error && !flow.end;) {
        long portion = 1 + below(below(2) ? 20 : 60000), before = flow.total_bytes;
        if (at == length) shutdown(ends[0], SHUT_WR);
        else assert((portion = write(ends[0], wire + at, portion < length - at ? portion : length - at)) > 0), at += portion;
        assert(!chunks_store(run, hashes, hash_any_size, NULL, 0, &flow, 0));
        assert(flow.done <= flow.capacity && flow.total_bytes <= at);
        if (flow.total_bytes == before) break;  // The frame does not fit.
    }
    close(ends[0]), close(ends[1]), free(flow.bytes);
}

int main(int count, char **words) {
    assert(count == 3);
    srandom(atoi(words[1]));
    long whole = 0, cut_off = 0;
    for (int round = atoi(words[2]); round--;) {
        long step = below(2) ? 1 + below(20000) : 1 << (below(50) ? 14 + below(3) : 17 + below(5));
        long size = 1 + below(step < 1 << 16 ? 4 * step : 2 * step), chunks = (size + step - 1) / step;
        int64_t tag_bytes = below(2) * pump_can_seal() * TAG_BYTES, room = size + chunks * (HEADER_BYTES + tag_bytes);
        uint8_t *plain = malloc(size), *out = malloc(size), *hashes = malloc(chunks * HASH_BYTES), *wire = malloc(room);
        for (long at = 0, packs = below(3); at < size; at++) plain[at] = packs && at % 2 ? 60 + below(3) : random();
        Run run = {.chunk_bytes = step, .end = size, .instructions = below(codec_fastest() + 1), .scratch = malloc(step)};
        for (long i = 0; i < chunks; i++) {
            long bytes = size - i * step < step ? size - i * step : step;
            if (!hash_whole_chunk(run.instructions, plain + i * step, bytes, hashes + i * HASH_BYTES))
                hash_any_size(plain + i * step, bytes, hashes + i * HASH_BYTES);
        }
        Run sent = run;
        sent.file = memfd_create("source", 0), run.file = memfd_create("target", 0);
        assert(write(sent.file, plain, size) == size);
        if (!below(4)) sent.scratch = NULL;
        long length = record(sent, tag_bytes, wire, room), flips = below(3), kept = below(8) ? length : below(length);
        for (long i = 0; i < flips; i++) wire[below(below(2) ? HEADER_BYTES : length)] ^= 1 << below(8);
        replay(&run, hashes, tag_bytes, wire, kept);
        // Exactly the chunks that were counted have been written, and they are right.
        assert(pread(run.file, out, size, 0) == run.offset && !memcmp(plain, out, run.offset));
        assert(run.offset == size ? kept == length && !(tag_bytes && flips == 1) : flips || kept < length);
        ++*(run.offset == size ? &whole : &cut_off);
        close(sent.file), close(run.file), free(plain), free(out), free(hashes), free(wire), free(run.scratch);
    }
    printf("%ld %ld\n", whole, cut_off);
}
