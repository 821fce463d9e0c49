// The functions that outlet.h describes.

#include "outlet.h"

#include <stddef.h>

void outlet_open(Outlet *outlet) { follower_join(outlet->exchange, &outlet->follower); }

void outlet_close(Outlet *outlet) { follower_leave(outlet->exchange, &outlet->follower); }

void outlet_follow(Outlet *outlet, const uint8_t *digest) {
    follower_move(outlet->exchange, &outlet->follower, digest, outlet->index, outlet->accepted);
}

static void wait_with(Outlet *outlet, bool (*stand_in)(Follower *)) {
    outlet->waiting_since = now_s();
    follower_wait(outlet->exchange, &outlet->follower, &outlet->quiet_until, stand_in);
    outlet->starved_s += now_s() - outlet->waiting_since;
}

void outlet_wait(Outlet *outlet) { wait_with(outlet, NULL); }

// Books the next chunk on the link, once. A cap is paid beforehand, so what packing leaves is a guess for now.
static void book(Outlet *outlet, double now) {
    if (outlet->sent_at) *outlet->sent_at = now;
    if (outlet->due) return;
    outlet->paid_bytes = piece_bytes(outlet->file, outlet->index) * (1 - outlet->saved_share);
    outlet->due = later(link_reserve(outlet->link, outlet->paid_bytes, 0, outlet->other_end), now);
}

// Returns whether the next chunk may pass.
static bool pay(Outlet *outlet) {
    double now = now_s();
    double cores_due = outlet->due ? 0 : cores_reserve(outlet->cores, &outlet->paid_s);
    book(outlet, now);
    double link_due = later(outlet->due, now);
    outlet->due = later(link_due, cores_due);
    outlet->starved_s += outlet->due - link_due;  // Keeping to its share of the cores makes nobody a slow source.
    if (outlet->due <= now) return true;
    sleep_until(outlet->due < outlet->quiet_until ? outlet->due : outlet->quiet_until);
    return outlet->due < outlet->quiet_until;
}

static int64_t queue_next(Outlet *outlet, const File *file, const Place *place) {
    int64_t size = piece_bytes(file, outlet->index), error;
    uint8_t *room = outlet->flow->bytes + HEADER_BYTES;
    Buffer *handed = follower_take(outlet->exchange, &outlet->follower);
    bool is_encoded = handed && handed->body.encoding != PLAIN;
    if (is_encoded) outlet->sampler.misses = 0;
    bool encodes = !is_encoded && is_worth_encoding(&outlet->sampler, file, outlet->accepted);
    uint8_t *read_into = encodes ? outlet->scratch : room;
    if (!handed && (error = chunk_read(file, place, outlet->index, read_into))) return error;
    Body body = handed ? handed->body : (Body){read_into, size, PLAIN};
    if (encodes) body = encode(outlet->instructions, body, outlet->accepted, room, &outlet->sampler);
    int kind = outlet->names_encodings ? KIND_ENCODED + body.encoding : KIND_PIECE;
    pump_queue(outlet->flow, kind, body.bytes, body.size, outlet->starved_s);
    buffer_release(outlet->exchange, handed);
    link_reserve(outlet->link, body.size - outlet->paid_bytes, size, outlet->other_end);
    outlet->saved_share = 1 - (double)body.size / size;
    outlet->starved_s = outlet->due = 0;
    outlet->index++;
    outlet_follow(outlet, file->digest);
    return 0;
}

// Returns whether all that was queued has gone.
static bool flush(Outlet *outlet, double timeout_s) {
    if (!outlet->flow->end) return true;
    if (pump_send(outlet->flow, timeout_s * 1000)) return false;
    outlet->quiet_until = now_s() + outlet->quiet_s;
    return true;
}

static bool goes_on(const Outlet *outlet) { return outlet->index < outlet->end && !outlet->file->is_withdrawn; }

static bool send_as_stand_in(Follower *follower) {
    Outlet *outlet = (Outlet *)((char *)follower - offsetof(Outlet, follower));
    double now = now_s();
    book(outlet, now);
    if (outlet->due > now) return false;
    outlet->starved_s += now - outlet->waiting_since, outlet->waiting_since = now;
    queue_next(outlet, outlet->file, NULL);
    return flush(outlet, 0) && goes_on(outlet) && !file_holds(outlet->file, outlet->index);
}

int64_t outlet_send(Outlet *outlet, const File *file, const Place *place, int64_t end) {
    outlet->file = file, outlet->end = end;
    outlet_follow(outlet, file->digest);
    for (int64_t error; flush(outlet, outlet->quiet_s) && goes_on(outlet);) {
        int64_t index = outlet->index;
        if (!file_holds(file, index)) {
            wait_with(outlet, outlet->flow->move ? NULL : send_as_stand_in);
            if (outlet->index == index && !file_holds(file, index)) break;
        } else if (!pay(outlet)) {
            return 1;
        } else if (goes_on(outlet) && (error = queue_next(outlet, file, place))) {
            return error;
        }
    }
    return 0;
}
