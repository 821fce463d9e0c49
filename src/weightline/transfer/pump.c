// The functions that pump.h describes.

#define _GNU_SOURCE
#include "pump.h"

#include <arpa/inet.h>
#include <errno.h>
#include <poll.h>
#include <stdbool.h>
#include <string.h>
#include <sys/auxv.h>
#include <sys/socket.h>
#ifdef __x86_64__
#include <cpuid.h>
#endif

#include "caps.h"
#include "codec.h"

enum {
    BATCH_BYTES = 512 * 1024,  // A reader sleeps until this much has come, since waking it is costly,
    BATCH_MS = 20,             // but no longer than this.
    VALVE_MS = 50,
};

typedef void Seal(const uint8_t *key, uint64_t number, uint8_t *frame, size_t header_bytes, const uint8_t *body, size_t body_bytes);
typedef bool Open(const uint8_t *key, uint64_t number, uint8_t *frame, size_t header_bytes, size_t body_bytes);
Seal cipher_seal_1, cipher_seal_2, cipher_seal_4;
Open cipher_open_1, cipher_open_2, cipher_open_4;

static const struct {
    Seal *seal;
    Open *open;
} CIPHERS[] = {
    [1] = {cipher_seal_1, cipher_open_1},
#ifdef __x86_64__
    [2] = {cipher_seal_2, cipher_open_2},
    [4] = {cipher_seal_4, cipher_open_4},
#endif
};

// The most lanes of a cipher that this processor can run, or 0. hatch_build.py says which instructions each needs.
int64_t pump_can_seal(void) {
#if defined(__x86_64__)
    unsigned a, b, c, d;
    if (codec_fastest() < CODEC_AVX2 || !__get_cpuid(1, &a, &b, &c, &d) || !(c & bit_AES)) return 0;
    if (!__get_cpuid_count(7, 0, &a, &b, &c, &d) || !(c & bit_VAES)) return 1;
    return codec_fastest() == CODEC_AVX512 ? 4 : 2;
#elif defined(__aarch64__)
    return !!(getauxval(AT_HWCAP) & HWCAP_AES);
#else
    return 0;
#endif
}

static int64_t now_ms(void) { return now_s() * 1000; }

static int wait_for(int socket, short event, int64_t deadline_ms) {
    struct pollfd polled = {.fd = socket, .events = event};
    int ready;
    do ready = poll(&polled, 1, deadline_ms - least(now_ms(), deadline_ms));
    while (ready < 0 && errno == EINTR);
    return ready > 0 ? 0 : ready == 0 ? -ETIMEDOUT : -errno;
}

static int wait_for_bytes(int socket, int count, int64_t deadline_ms) {
    if (setsockopt(socket, SOL_SOCKET, SO_RCVLOWAT, &count, sizeof count)) return -errno;
    return wait_for(socket, POLLIN, deadline_ms);
}

static bool is_shut(const Flow *flow) { return flow->valve && *flow->valve & flow->shut; }

static int wait_for_valve(const Flow *flow, int64_t wait_ms) {
    for (int64_t deadline_ms = now_ms() + wait_ms; is_shut(flow);) {
        if (now_ms() >= deadline_ms) return -ETIMEDOUT;
        if (!wait_for(flow->socket, 0, least(now_ms() + VALVE_MS, deadline_ms))) return -ECONNABORTED;
    }
    return 0;
}

static uint32_t read_word(const uint8_t *at) {
    uint32_t word;
    memcpy(&word, at, sizeof word);
    return ntohl(word);
}

static void write_word(uint8_t *at, uint32_t word) {
    word = htonl(word);
    memcpy(at, &word, sizeof word);
}

typedef union {
    float seconds;
    uint32_t word;
} Time;

int64_t pump_body_bytes(const Flow *flow) { return read_word(flow->bytes + 1); }

float pump_starved_s(const Flow *flow) { return (Time){.word = read_word(flow->bytes + 5)}.seconds; }

// Where the header ends, or once that is here, the frame.
static int64_t frame_end(const Flow *flow) {
    return HEADER_BYTES + (flow->done < HEADER_BYTES ? 0 : pump_body_bytes(flow) + flow->tag_bytes);
}

bool pump_is_too_long(const Flow *flow) { return frame_end(flow) > flow->capacity; }

static int64_t receive_bytes(Flow *flow, int64_t wait_ms, int64_t expected_bytes) {
    int64_t deadline_ms = now_ms() + wait_ms, end;
    while (flow->done < (end = frame_end(flow)) && end <= flow->capacity && !is_shut(flow)) {
        ssize_t got = recv(flow->socket, flow->bytes + flow->done, end - flow->done, 0);
        if (got > 0) {
            flow->done += got;
            flow->total_bytes += got;
            continue;
        }
        if (got == 0) return -ECONNRESET;
        if (errno != EAGAIN) return -errno;
        if (now_ms() >= deadline_ms) return 0;
        int batch = expected_bytes ? flow->done ? end - flow->done : expected_bytes : least(end - flow->done, BATCH_BYTES);
        if (batch > HEADER_BYTES && !wait_for_bytes(flow->socket, batch, least(now_ms() + BATCH_MS, deadline_ms))) continue;
        int error = wait_for_bytes(flow->socket, 1, deadline_ms);
        if (error && error != -ETIMEDOUT) return error;
    }
    return 0;
}

int64_t pump_receive(Flow *flow, int64_t wait_ms, int64_t expected_bytes) {
    if (flow->error || flow->end) return flow->error;
    int held_up = wait_for_valve(flow, wait_ms);
    if (held_up) return held_up == -ETIMEDOUT ? 0 : (flow->error = held_up);
    flow->error = flow->move ? flow->move(wait_ms) : receive_bytes(flow, wait_ms, expected_bytes);
    if (flow->error || flow->done < frame_end(flow)) return flow->error;
    if (flow->tag_bytes && !CIPHERS[flow->lanes].open(flow->key, flow->frames++, flow->bytes, HEADER_BYTES, pump_body_bytes(flow)))
        return flow->error = -EBADMSG;
    flow->end = flow->done;
    return 0;
}

int64_t pump_queue(Flow *flow, int64_t kind, const uint8_t *body, int64_t body_bytes, float starved_s) {
    uint8_t *frame = flow->bytes + flow->end;
    frame[0] = kind;
    write_word(frame + 1, body_bytes);
    write_word(frame + 5, (Time){.seconds = starved_s}.word);
    if (flow->tag_bytes) CIPHERS[flow->lanes].seal(flow->key, flow->frames++, frame, HEADER_BYTES, body, body_bytes);
    else if (body != frame + HEADER_BYTES) memcpy(frame + HEADER_BYTES, body, body_bytes);
    return flow->end += HEADER_BYTES + body_bytes + flow->tag_bytes;
}

static int64_t send_bytes(Flow *flow, int64_t timeout_ms) {
    while (flow->done < flow->end) {
        ssize_t sent = send(flow->socket, flow->bytes + flow->done, flow->end - flow->done, MSG_NOSIGNAL);
        if (sent < 0) {
            int error = errno == EAGAIN ? wait_for(flow->socket, POLLOUT, now_ms() + timeout_ms) : -errno;
            if (error) return error;
        } else {
            flow->done += sent;
        }
    }
    return 0;
}

int64_t pump_send(Flow *flow, int64_t timeout_ms) {
    if (flow->error) return flow->error;
    int64_t error = wait_for_valve(flow, timeout_ms);
    if (!error) error = flow->move ? flow->move(timeout_ms) : send_bytes(flow, timeout_ms);
    if (!error) flow->done = flow->end = 0;
    if (error != -ETIMEDOUT) flow->error = error;
    return error;
}
