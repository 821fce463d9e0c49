// Where one agent's receiving threads hand verified frames to its sending threads, so that a relay neither reads a
// chunk back nor packs it again. A sender that has fallen behind gets none, and reads the file.

#pragma once
#include "chunks.h"
#include "encodings.h"

enum { MOST_HANDED = 8 };  // How far a follower may be behind, in chunks.

// A buffer with room for a frame's header before `room`, and for its tag after. It is shared until its last release.
typedef struct Buffer {
    uint8_t *room;
    int64_t capacity;
    Body body;
    int64_t index;
    _Atomic int users;
    bool is_lent;
    struct Buffer *next;
} Buffer;

// The piece that a connection will send next.
typedef struct Follower {
    int64_t accepted;  // A bit for each encoding.
    uint8_t digest[HASH_BYTES];
    int64_t index;
    // If set, the thread that announces a chunk may send it with this while the follower waits, since the chunk is in
    // that thread's cache. It must not wait for anything, and returns whether the follower may go on sleeping.
    bool (*stand_in)(struct Follower *);
    bool is_waiting, is_announced, has_stand_in;
    Buffer *handed[MOST_HANDED];
    pthread_cond_t announced;
    struct Follower *next;
} Follower;

// All zeros to begin with.
typedef struct {
    int64_t waiting;  // How many followers are waiting,
    int64_t handed;   // and how many chunks they have sent as they came.
    // Private:
    pthread_mutex_t mutex;
    Follower *followers;
    Buffer *spares;
    int receivers, lent, spare_count;
} Exchange;

// NULL if there is no memory.
Buffer *buffer_take(Exchange *exchange, int64_t size);
void buffer_release(Exchange *exchange, Buffer *buffer);

// Buffers that come back from followers are kept as spares, while there are receivers.
void exchange_count_receivers(Exchange *exchange, int change);

// The encodings that some follower would take that chunk in. 0 if nobody would be handed it.
int64_t exchange_wanted(Exchange *exchange, const uint8_t *digest, int64_t index);

// Call it once a piece is held. `buffer` may be NULL. Returns whether a follower was waiting for that piece.
int64_t exchange_announce(Exchange *exchange, const uint8_t *digest, int64_t index, Buffer *buffer);

void follower_join(Exchange *exchange, Follower *follower);
void follower_leave(Exchange *exchange, Follower *follower);

// Call it before looking whether the piece is held, so that no announcement falls between that and `follower_wait`.
void follower_move(Exchange *exchange, Follower *follower, const uint8_t *digest, int64_t index, int64_t accepted);
// A stand-in may put the time off.
void follower_wait(Exchange *exchange, Follower *follower, const double *until_s, bool (*stand_in)(Follower *));

// The frame of the follower's next piece, for the caller to release, or NULL.
Buffer *follower_take(Exchange *exchange, Follower *follower);
