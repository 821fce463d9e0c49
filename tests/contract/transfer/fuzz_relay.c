// Records a random file as an outlet sends it, damages the bytes, and feeds them in random portions to a relay's
// intake. Two outlets pass what the relay stores to the intakes of two children, each in a thread of its own.
// Usage: fuzz_relay SEED ROUNDS. It prints how many files arrived whole, how many were cut off, and how many chunks
// were passed on as they came.

#define _GNU_SOURCE
#include <assert.h>
#include <errno.h>
#include <poll.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <unistd.h>

#include "codec.h"
#include "intake.h"
#include "outlet.h"

enum { CHILDREN = 2 };

int64_t pump_can_seal(void);
void hash_any_size(const uint8_t *bytes, size_t size, uint8_t *hash);

static long size, step, chunks, tag_bytes, lanes;
static uint8_t *plain, *chunk_list;
static Link uncapped_link;
static Cap uncapped;

typedef struct {
    Exchange exchange;
    File file;
    Place place;
    Flow flow;
    Crew crew;
    Intake intake;
    Job jobs[2];
    int far_end;
} Machine;

typedef struct {
    Machine *from;
    Flow flow;
    Outlet outlet;
    pthread_t thread;
} Sender;

static long below(long limit) { return random() % limit; }

static Machine *new_machine(void) {
    Machine *it = calloc(1, sizeof *it);
    int ends[2];
    assert(!socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, ends));
    it->file = (File){size, step, (_Atomic uint8_t *)calloc(chunks + 1, 1) + 1, malloc(chunks * HASH_BYTES)};
    hash_any_size(chunk_list, chunks * HASH_BYTES, it->file.digest);
    it->place.descriptor = memfd_create("file", 0);
    it->flow = (Flow){.socket = ends[0], .tag_bytes = tag_bytes, .lanes = lanes, .key = {7}}, it->far_end = ends[1];
    it->crew = (Crew){&it->exchange, &uncapped_link, &uncapped, .instructions = below(codec_fastest() + 1)};
    it->intake = (Intake){&it->crew, &it->flow};
    it->jobs[0] = (Job){&it->file, it->place, CHUNK_LIST, 1}, it->jobs[1] = (Job){&it->file, it->place, 0, chunks};
    crew_init(&it->crew);
    assert(!intake_start(&it->intake));
    return it;
}

static void ask(Machine *it) { intake_add(&it->intake, &it->jobs[0]), intake_add(&it->intake, &it->jobs[1]); }

static bool has_ended(Machine *it) { return it->jobs[0].outcome > STORED || it->jobs[1].outcome || it->intake.halt; }

// Exactly that many chunks have been counted, marked and written, and they are right.
static void check_and_free(Machine *it, long stored) {
    shutdown(it->flow.socket, SHUT_RDWR), intake_stop(&it->intake);
    uint8_t *out = malloc(size);
    long bytes = least(stored * step, size);
    assert(pread(it->place.descriptor, out, size, 0) == bytes && !memcmp(plain, out, bytes));
    for (long i = 0; i < chunks; i++) assert(it->file.held[i] == (i < stored));
    assert(!it->exchange.lent && !it->exchange.spares && !it->exchange.followers);
    close(it->flow.socket), close(it->far_end), close(it->place.descriptor);
    free(out), free((void *)(it->file.held - 1)), free(it->file.chunk_list), free(it);
}

static void *send_all(void *argument) {
    Sender *it = argument;
    pump_queue(&it->flow, KIND_PIECE, chunk_list, chunks * HASH_BYTES, 0);
    while (it->flow.end || (it->outlet.index < chunks && !it->from->file.is_withdrawn)) {
        it->outlet.quiet_until = now_s() + it->outlet.quiet_s;
        if (it->flow.end) pump_send(&it->flow, 1);
        else assert(!outlet_send(&it->outlet, &it->from->file, &it->from->place, chunks));
        assert(!it->flow.error && it->flow.end <= it->flow.capacity);
    }
    shutdown(it->flow.socket, SHUT_WR);
    return NULL;
}

// Its buffers have their exact sizes, for the sanitizers to watch.
static Sender *new_sender(Machine *from, int socket) {
    Sender *it = calloc(1, sizeof *it);
    long capacity = HEADER_BYTES + (step > chunks * HASH_BYTES ? step : chunks * HASH_BYTES) + tag_bytes;
    it->from = from;
    it->flow = (Flow){.socket = socket, .tag_bytes = tag_bytes, .bytes = malloc(capacity), .capacity = capacity, .lanes = lanes, .key = {7}};
    it->outlet = (Outlet){&from->exchange, &uncapped_link, &uncapped, &it->flow, .instructions = below(codec_fastest() + 1),
                          .accepted = below(4) ? 3 : 1, .names_encodings = below(2), .scratch = malloc(step), .quiet_s = 0.002};
    outlet_open(&it->outlet), outlet_follow(&it->outlet, from->file.digest);
    assert(!pthread_create(&it->thread, NULL, send_all, it));
    return it;
}

static void end_sender(Sender *it) {
    pthread_join(it->thread, NULL), outlet_close(&it->outlet);
    free(it->flow.bytes), free(it->outlet.scratch), free(it);
}

static long record(uint8_t *wire, long room) {
    Machine *holder = new_machine();
    assert(write(holder->place.descriptor, plain, size) == size);
    for (long i = 0; i < chunks; i++) holder->file.held[i] = true;
    Sender *sender = new_sender(holder, holder->far_end);
    long length = 0;
    for (long got; (got = read(holder->flow.socket, wire + length, room + 1 - length));)
        if (got > 0) length += got;
        else poll(&(struct pollfd){holder->flow.socket, POLLIN}, 1, -1);
    end_sender(sender), check_and_free(holder, chunks);
    return length;
}

static void replay(Machine *relay, const uint8_t *wire, long length) {
    for (long at = 0, sent; at < length && !has_ended(relay);)
        if ((sent = write(relay->far_end, wire + at, least(1 + below(below(2) ? 20 : 60000), length - at))) > 0) at += sent;
        else poll(&(struct pollfd){relay->far_end, POLLOUT}, 1, 1);
    shutdown(relay->far_end, SHUT_WR);
    while (!has_ended(relay)) crew_wait(&relay->crew, 0, 0, 1);
}

int main(int count, char **words) {
    assert(count == 3);
    long whole = 0, cut_off = 0, handed = 0;
    for (int round = atoi(words[2]); round--;) {
        srandom(atoi(words[1]) * 1000003 + round);
        step = below(2) ? 1 + below(20000) : 1 << (below(50) ? 14 + below(3) : 17 + below(5));
        size = 1 + below(step < 1 << 16 ? 14 * step : 2 * step), chunks = (size + step - 1) / step;
        lanes = least(1 << below(3), pump_can_seal()), tag_bytes = below(2) * (lanes > 0) * TAG_BYTES;
        long room = size + chunks * HASH_BYTES + (chunks + 1) * (HEADER_BYTES + tag_bytes);
        uint8_t *wire = malloc(room + 1);
        plain = malloc(size), chunk_list = malloc(chunks * HASH_BYTES);
        for (long at = 0, packs = below(3), x = random(); at < size; at++)
            x = x * 48271 % 2147483647, plain[at] = packs && at % 2 ? 60 + x % 3 : x;
        for (long i = 0; i < chunks; i++) hash_any_size(plain + i * step, least(step, size - i * step), chunk_list + i * HASH_BYTES);

        long length = record(wire, room), flips = below(3), kept = below(8) ? length : below(length);
        long second_header = HEADER_BYTES + chunks * HASH_BYTES + tag_bytes;
        for (long i = 0; i < flips; i++) wire[below(2) ? below(2) * second_header + below(HEADER_BYTES) : below(length)] ^= 1 << below(8);

        Machine *relay = new_machine(), *children[CHILDREN];
        Sender *senders[CHILDREN];
        for (int i = 0; i < CHILDREN; i++) ask(children[i] = new_machine()), senders[i] = new_sender(relay, children[i]->far_end);
        ask(relay), replay(relay, wire, kept);
        long stored = relay->jobs[1].stored;
        assert(stored == chunks ? kept == length && !(tag_bytes && flips == 1) : flips || kept < length);
        for (int i = 0; i < CHILDREN; i++)
            while (children[i]->jobs[1].stored < stored) assert(children[i]->jobs[1].outcome <= STORED), crew_wait(&children[i]->crew, 0, 0, 1);
        relay->file.is_withdrawn = true;
        for (int i = 0; i < CHILDREN; i++) end_sender(senders[i]), check_and_free(children[i], stored);
        ++*(stored == chunks ? &whole : &cut_off), handed += relay->exchange.handed;
        check_and_free(relay, stored), free(plain), free(chunk_list), free(wire);
    }
    printf("%ld %ld %ld\n", whole, cut_off, handed);
}
