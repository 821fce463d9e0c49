// Sending a request's chunks down one connection as they come to be held. outlet.py has the fields above "Private".

#pragma once
#include "exchange.h"
#include "pump.h"

typedef struct {
    Exchange *exchange;
    Link *link;
    const Cap *cores;
    Flow *flow;
    int64_t other_end, instructions;
    int64_t accepted;         // A bit for each encoding that the peer decodes.
    int64_t names_encodings;  // If not, the peer is of 0.6.0, and tells a packed chunk by its length.
    uint8_t *scratch;         // Room for one plain chunk, if it may pack.
    _Atomic double *sent_at;  // If set, the time of each chunk is put there.
    int64_t index;            // The next piece.
    double quiet_s;           // How long the connection may be silent,
    double quiet_until;       // and when it will have been.
    double starved_s;         // How long it has had nothing that it could send. The next frame says so.
    double paid_s;
    // Private:
    Follower follower;
    Sampler sampler;
    const File *file;  // With `end`, what `outlet_send` is sending.
    int64_t end;
    double saved_share, due, waiting_since;
    int64_t paid_bytes;
} Outlet;

void outlet_open(Outlet *outlet);
void outlet_close(Outlet *outlet);

// As `follower_move` and `follower_wait`, for piece `index`.
void outlet_follow(Outlet *outlet, const uint8_t *digest);
void outlet_wait(Outlet *outlet);

// Sends the chunks from `index` to `end` through a flow that has nothing queued, and room for one. It stops early if
// it has been quiet for too long, if the file is withdrawn, or if the connection fails or takes nothing, in which case
// a frame is left queued. Returns the file's failure as a negative error number, or 1 if a cap has kept it quiet.
int64_t outlet_send(Outlet *outlet, const File *file, const Place *place, int64_t end);
