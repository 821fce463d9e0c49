// Moves frames between a connection and memory. frames.py has their format, and pump.py the same interface.
//
// The socket must not block. Failures are returned as negative error numbers.

#pragma once
#include <stdbool.h>
#include <stdint.h>

enum { HEADER_BYTES = 9, TAG_BYTES = 32, KEY_BYTES = 16 };
enum { KIND_PIECE = 1, KIND_NOT_AVAILABLE = 2, KIND_ENCODED = 0x40 };

// One direction of a connection, and the buffer that it fills or empties.
typedef struct Flow {
    int64_t socket;
    int64_t (*move)(int64_t wait_ms);  // If set, it moves the bytes instead of the socket calls here.
    int64_t tag_bytes;                 // 0 if frames are not sealed.
    uint8_t *bytes;
    int64_t capacity;
    int64_t end;          // Where the queued frames end. When receiving, it is 0 until a frame is whole and open.
    int64_t done;         // How much of the buffer has been sent or received.
    _Atomic int64_t total_bytes;  // Received since the connection was made.
    int64_t frames;       // How many have been sealed or opened, which is the next one's nonce.
    int64_t error;        // Every later call returns it too.
    const volatile uint8_t *valve;  // If set, nothing moves while it has any of the bits in `shut`.
    int64_t shut;
    int64_t lanes;  // Of the cipher.
    uint8_t key[KEY_BYTES];
} Flow;

// Reads the rest of a frame and opens it. Leaves it unfinished after `wait_ms`, or if it does not fit.
// The caller sets `end` and `done` to 0 once it has used the frame.
// If about `expected_bytes` are known to be on their way, it sleeps until all of them have come.
int64_t pump_receive(Flow *flow, int64_t wait_ms, int64_t expected_bytes);

// What the header of that frame says.
int64_t pump_body_bytes(const Flow *flow);
float pump_starved_s(const Flow *flow);
bool pump_is_too_long(const Flow *flow);

// Adds a frame, and seals it. The body may lie in its place already, HEADER_BYTES after `end`.
int64_t pump_queue(Flow *flow, int64_t kind, const uint8_t *body, int64_t body_bytes, float starved_s);

// Sends what is queued, and empties the buffer. Returns -ETIMEDOUT if the other end takes nothing for `timeout_ms`,
// after which it may be called again.
int64_t pump_send(Flow *flow, int64_t timeout_ms);
