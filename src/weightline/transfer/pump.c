// Moves a frame between a socket or a file and memory in one call, so that Python gives up the GIL once.
// Of the protocol it knows only where a header keeps the body's length. native.py declares the same interface.
//
// The socket must not block. Failures are returned as negative error numbers.

#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <poll.h>
#include <stdint.h>
#include <sys/socket.h>
#include <time.h>
#include <unistd.h>

enum {
    HEADER_BYTES = 9,
    BATCH_BYTES = 512 * 1024,  // A reader sleeps until this much has come, since waking it is costly,
    BATCH_MS = 20,             // but no longer than this.
};

static int64_t least(int64_t a, int64_t b) { return a < b ? a : b; }

static int64_t now_ms(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return now.tv_sec * 1000 + now.tv_nsec / 1000000;
}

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

static int64_t frame_bytes(const uint8_t *header, int tag_bytes) {
    return HEADER_BYTES + tag_bytes + ((int64_t)header[1] << 24 | header[2] << 16 | header[3] << 8 | header[4]);
}

// `into` holds the first `filled` bytes of a frame. Reads the rest, and returns how many bytes it then holds.
// It returns early, with the frame unfinished, after `wait_ms` or if the frame exceeds `capacity`.
int64_t pump_receive(int socket, uint8_t *into, int64_t filled, int64_t capacity, int tag_bytes, int wait_ms) {
    int64_t deadline_ms = now_ms() + wait_ms, end;
    while (filled < (end = filled < HEADER_BYTES ? HEADER_BYTES : frame_bytes(into, tag_bytes))) {
        if (end > capacity) return filled;
        ssize_t got = recv(socket, into + filled, end - filled, 0);
        if (got > 0) {
            filled += got;
            continue;
        }
        if (got == 0) return -ECONNRESET;
        if (errno != EAGAIN) return -errno;
        if (now_ms() >= deadline_ms) return filled;
        int batch = least(end - filled, BATCH_BYTES);
        if (filled && !wait_for_bytes(socket, batch, least(now_ms() + BATCH_MS, deadline_ms))) continue;
        int error = wait_for_bytes(socket, 1, deadline_ms);
        if (error && error != -ETIMEDOUT) return error;
    }
    return filled;
}

static int send_all(int socket, const uint8_t *from, int64_t count, int flags, int timeout_ms) {
    while (count) {
        ssize_t sent = send(socket, from, count, flags | MSG_NOSIGNAL);
        if (sent < 0) {
            int error = errno == EAGAIN ? wait_for(socket, POLLOUT, now_ms() + timeout_ms) : -errno;
            if (error) return error;
        } else {
            from += sent;
            count -= sent;
        }
    }
    return 0;
}

// Sends `head` and then `body`. Gives up if the other end takes nothing for `timeout_ms`.
int64_t pump_send(int socket, const uint8_t *head, int64_t head_bytes, const uint8_t *body, int64_t body_bytes,
                  int timeout_ms) {
    int error = send_all(socket, head, head_bytes, body_bytes ? MSG_MORE : 0, timeout_ms);
    return error ? error : send_all(socket, body, body_bytes, 0, timeout_ms);
}

// Opens a file, reads from it and closes it. Returns how many bytes were read.
int64_t pump_read(const char *path, uint8_t *into, int64_t count, int64_t offset) {
    int file = open(path, O_RDONLY | O_CLOEXEC);
    if (file < 0) return -errno;
    int64_t got = pread(file, into, count, offset);
    if (got < 0) got = -errno;
    close(file);
    return got;
}

// This thread's processor time. Reading it makes the kernel notice that a time slice is over, so a thread that
// read it through Python would often be put off its core while it held the GIL.
int64_t pump_thread_ns(void) {
    struct timespec used;
    clock_gettime(CLOCK_THREAD_CPUTIME_ID, &used);
    return used.tv_sec * 1000000000 + used.tv_nsec;
}
