// The functions that outlet.h describes.

#include "outlet.h"

#include <stddef.h>

void outlet_open(Outlet *outlet) { follower_join(outlet->exchange, &outlet->follower); }

void outlet_close(Outlet *outlet) { follower_leave(outlet->exchange, &outlet->follower); }

void outlet_follow(Outlet *outlet, const uint8_t *digest) {
    follower_move(outlet->exchange, &outlet->follower, digest, outlet->index, outlet->accepted);
}

void outlet_wait(Outlet *outlet) {
    double began = now_s();
    follower_wait(outlet->exchange, &outlet->follower, outlet->quiet_until);
    outlet->starved_s += now_s() - began;
}

// Returns whether the next chunk may pass. A cap is paid beforehand, so what packing leaves is a guess for now.
static bool pay(Outlet *outlet, int64_t size) {
    double now = now_s();
    if (!outlet->due) {
        outlet->paid_bytes = size * (1 - outlet->saved_share);
        double link_due = later(link_reserve(outlet->link, outlet->paid_bytes, 0, outlet->other_end), now);
        outlet->due = later(link_due, cores_reserve(outlet->cores, &outlet->paid_s));
        outlet->starved_s += outlet->due - link_due;  // Keeping to its share of the cores makes nobody a slow source.
    }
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
    return 0;
}

int64_t outlet_send(Outlet *outlet, const File *file, const Place *place, int64_t end) {
    outlet_follow(outlet, file->digest);
    while (outlet->index < end && !file->is_withdrawn) {
        if (!file_holds(file, outlet->index)) outlet_wait(outlet);
        if (!file_holds(file, outlet->index)) break;
        if (outlet->sent_at) *outlet->sent_at = now_s();
        if (!pay(outlet, piece_bytes(file, outlet->index))) return 1;
        if (file->is_withdrawn) break;
        int64_t error = queue_next(outlet, file, place);
        if (error) return error;
        outlet_follow(outlet, file->digest);
        if (pump_send(outlet->flow, outlet->quiet_s * 1000)) break;
        outlet->quiet_until = now_s() + outlet->quiet_s;
    }
    return 0;
}
