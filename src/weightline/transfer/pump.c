// Moves a whole frame through OpenSSL in one call, so that Python gives up the GIL once.
// It knows nothing of TLS or of the protocol. pump.py declares the same interface.
//
// Every function returns 0, or an error number: ETIMEDOUT after silence, ENODATA if a file is too short,
// and -1 if the system reported nothing (the other end closed, or OpenSSL has the reason).

#define _GNU_SOURCE
#include <errno.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <stdint.h>
#include <string.h>
#include <sys/sendfile.h>
#include <sys/socket.h>
#include <time.h>
#include <unistd.h>

enum {
    RECORD_BYTES = 17 * 1024,  // No TLS record is longer.
    SLICE_BYTES = 128 * 1024,  // Stays in the core's cache from its read to its encryption.
    BATCH_BYTES = 512 * 1024,  // A reader sleeps until this much has come, since waking it is dear,
    BATCH_MS = 20,             // but no longer than this.
};

struct pump {
    int (*read)(void *tls, void *into, int count);
    int (*write)(void *tls, const void *from, int count);
    void *tls;   // Null once encryption has been turned off.
    int socket;  // It does not block.
    int timeout_ms;
};

static int64_t least(int64_t a, int64_t b) { return a < b ? a : b; }

static int64_t now_ms(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return now.tv_sec * 1000 + now.tv_nsec / 1000000;
}

static int wait_for(const struct pump *pump, short event, int timeout_ms) {
    struct pollfd socket = {.fd = pump->socket, .events = event};
    int64_t deadline = now_ms() + timeout_ms;
    int ready;
    while ((ready = poll(&socket, 1, timeout_ms)) < 0 && errno == EINTR)
        timeout_ms = deadline - least(now_ms(), deadline);
    return ready > 0 ? 0 : ready == 0 ? ETIMEDOUT : errno;
}

static int wait_for_bytes(const struct pump *pump, int count, int timeout_ms) {
    if (setsockopt(pump->socket, SOL_SOCKET, SO_RCVLOWAT, &count, sizeof count)) return errno;
    return wait_for(pump, POLLIN, timeout_ms);
}

// After a read that gave nothing. TLS may hold a part of one record of what is lacking.
static int wait_to_read(const struct pump *pump, int64_t lacking) {
    if (errno != EAGAIN) return errno ? errno : -1;
    int batch = least(lacking - (pump->tls ? RECORD_BYTES : 0), BATCH_BYTES);
    if (batch > 1 && !wait_for_bytes(pump, batch, BATCH_MS)) return 0;
    return wait_for_bytes(pump, 1, pump->timeout_ms);
}

// After a write that took nothing.
static int wait_to_write(const struct pump *pump) {
    if (errno != EAGAIN) return errno ? errno : -1;
    return wait_for(pump, POLLOUT, pump->timeout_ms);
}

int pump_read(const struct pump *pump, char *into, int64_t count) {
    for (int64_t done = 0; done < count;) {
        errno = 0;
        int error, most = least(count - done, INT32_MAX);
        int moved = pump->tls ? pump->read(pump->tls, into + done, most)
                              : recv(pump->socket, into + done, most, 0);
        if (moved > 0) done += moved;
        else if ((error = wait_to_read(pump, count - done))) return error;
    }
    return 0;
}

// Reads the body too only if the head begins as expected.
int pump_read_frame(const struct pump *pump, char *head, int64_t head_bytes, const char *expected,
                    int64_t expected_bytes, char *body, int64_t body_bytes) {
    int error = pump_read(pump, head, head_bytes);
    if (error || expected_bytes > head_bytes || memcmp(head, expected, expected_bytes)) return error;
    return pump_read(pump, body, body_bytes);
}

int pump_write(const struct pump *pump, const char *from, int64_t count) {
    for (int64_t done = 0; done < count;) {
        errno = 0;
        int error, most = least(count - done, INT32_MAX);
        int moved = pump->tls ? pump->write(pump->tls, from + done, most)
                              : send(pump->socket, from + done, most, 0);
        if (moved > 0) done += moved;
        else if ((error = wait_to_write(pump))) return error;
    }
    return 0;
}

static int encrypt_file(const struct pump *pump, int file, off_t offset, off_t end) {
    _Alignas(64) char slice[SLICE_BYTES];
    while (offset < end) {
        ssize_t got = pread(file, slice, least(end - offset, SLICE_BYTES), offset);
        if (got < 0 && errno == EINTR) continue;
        int error = got < 0 ? errno : got == 0 ? ENODATA : pump_write(pump, slice, got);
        if (error) return error;
        offset += got;
    }
    return 0;
}

static int splice_file(const struct pump *pump, int file, off_t offset, off_t end) {
    while (offset < end) {
        ssize_t sent = sendfile(pump->socket, file, &offset, end - offset);
        int error = sent > 0 ? 0 : sent == 0 ? ENODATA : errno == EINTR ? 0 : wait_to_write(pump);
        if (error) return error;
    }
    return 0;
}

// While it is on, records share packets.
static int cork(const struct pump *pump, int on) {
    return setsockopt(pump->socket, IPPROTO_TCP, TCP_CORK, &on, sizeof on) ? errno : 0;
}

int pump_write_file(const struct pump *pump, const char *head, int64_t head_bytes, int file, int64_t offset,
                    int64_t count) {
    int error = cork(pump, 1);
    if (!error) error = pump_write(pump, head, head_bytes);
    if (!error) error = (pump->tls ? encrypt_file : splice_file)(pump, file, offset, offset + count);
    return error ? error : cork(pump, 0);
}
