// The functions that exchange.h describes.

#define _GNU_SOURCE
#include "exchange.h"

#include <string.h>
#include <sys/mman.h>

enum {
    MOST_LENT = 64,  // The buffers that followers may keep from being used again.
    MARGIN_BYTES = 64 << 10,
    SMALL_BYTES = 512 << 10,
};

// A mapping holds the Buffer itself, and then its room with a margin on both sides. A large room is in huge pages.
static int64_t mapped_bytes(int64_t capacity) { return 2 * MARGIN_BYTES + capacity + (capacity > SMALL_BYTES) * HUGE_BYTES; }

static Buffer *map_buffer(int64_t size) {
    int64_t capacity = size <= SMALL_BYTES ? SMALL_BYTES : (size + HUGE_BYTES - 1) & -HUGE_BYTES;
    Buffer *buffer = mmap(NULL, mapped_bytes(capacity), PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    if (buffer == MAP_FAILED) return NULL;
    buffer->room = (uint8_t *)buffer + MARGIN_BYTES;
    buffer->capacity = capacity;
    if (capacity > SMALL_BYTES) madvise(buffer->room += -(uintptr_t)buffer->room % HUGE_BYTES, capacity, MADV_HUGEPAGE);
    return buffer;
}

static void lock(Exchange *exchange) { pthread_mutex_lock(&exchange->mutex); }

static Buffer *take_spare(Exchange *exchange) {
    Buffer *buffer = exchange->spares;
    if (buffer) exchange->spares = buffer->next, exchange->spare_count--;
    return buffer;
}

static void unlock(Exchange *exchange) {
    Buffer *needless = NULL, *next;
    while (exchange->spare_count > (exchange->receivers ? MOST_LENT - exchange->lent : 0))
        (next = take_spare(exchange))->next = needless, needless = next;
    pthread_mutex_unlock(&exchange->mutex);
    for (; needless; needless = next) next = needless->next, munmap(needless, mapped_bytes(needless->capacity));
}

// The last to be released is the next to be taken, since the processor's cache may still have it.
static void release(Exchange *exchange, Buffer *buffer) {
    if (!buffer || --buffer->users) return;
    exchange->lent -= buffer->is_lent;
    buffer->is_lent = false;
    buffer->next = exchange->spares;
    exchange->spares = buffer, exchange->spare_count++;
}

Buffer *buffer_take(Exchange *exchange, int64_t size) {
    lock(exchange);
    Buffer *buffer = take_spare(exchange);
    unlock(exchange);
    if (buffer && buffer->capacity < size) munmap(buffer, mapped_bytes(buffer->capacity)), buffer = NULL;
    if (buffer || (buffer = map_buffer(size))) buffer->users = 1;
    return buffer;
}

void buffer_release(Exchange *exchange, Buffer *buffer) {
    if (buffer && buffer->is_lent) lock(exchange), release(exchange, buffer), unlock(exchange);
    else if (buffer) munmap(buffer, mapped_bytes(buffer->capacity));
}

void exchange_count_receivers(Exchange *exchange, int change) {
    lock(exchange), exchange->receivers += change, unlock(exchange);
}

static bool is_near(const Follower *follower, const uint8_t *digest, int64_t index) {
    return index >= follower->index && index - follower->index < MOST_HANDED && !memcmp(digest, follower->digest, HASH_BYTES);
}

int64_t exchange_wanted(Exchange *exchange, const uint8_t *digest, int64_t index) {
    int64_t accepted = 0;
    lock(exchange);
    for (Follower *each = exchange->followers; each && exchange->lent < MOST_LENT; each = each->next)
        if (is_near(each, digest, index) && !each->handed[index % MOST_HANDED]) accepted |= each->accepted;
    unlock(exchange);
    return accepted;
}

static void hand(Exchange *exchange, Follower *follower, Buffer *buffer) {
    Buffer **slot = &follower->handed[buffer->index % MOST_HANDED];
    if (*slot || !(follower->accepted >> buffer->body.encoding & 1)) return;
    if (!buffer->is_lent && exchange->lent == MOST_LENT) return;
    exchange->lent += !buffer->is_lent;
    buffer->is_lent = true;
    (*slot = buffer)->users++;
}

static void wake(Follower *follower) { follower->is_announced = true, pthread_cond_signal(&follower->announced); }

int64_t exchange_announce(Exchange *exchange, const uint8_t *digest, int64_t index, Buffer *buffer) {
    Follower *waiting = NULL;
    int near = 0;
    lock(exchange);
    if (buffer) buffer->index = index;
    for (Follower *each = exchange->followers; each; each = each->next) {
        if (!is_near(each, digest, index)) continue;
        near++;
        if (buffer) hand(exchange, each, buffer);
        if (each->index != index) continue;
        if (!waiting && each->is_waiting && !each->is_announced && !each->has_stand_in) waiting = each;
        else wake(each);
    }
    // Several followers need threads of their own, or this one would be slower than its link.
    if (waiting && near == 1 && waiting->stand_in && buffer && waiting->handed[index % MOST_HANDED]) {
        waiting->has_stand_in = true, unlock(exchange);
        bool may_sleep = waiting->stand_in(waiting);
        lock(exchange), waiting->has_stand_in = false;
        if (!may_sleep || waiting->is_announced) wake(waiting);
    } else if (waiting) {
        wake(waiting);
    }
    unlock(exchange);
    return waiting != NULL;
}

void follower_join(Exchange *exchange, Follower *follower) {
    condition_init(&follower->announced);
    lock(exchange);
    follower->next = exchange->followers;
    exchange->followers = follower;
    unlock(exchange);
}

void follower_leave(Exchange *exchange, Follower *follower) {
    lock(exchange);
    Follower **place = &exchange->followers;
    while (*place != follower) place = &(*place)->next;
    *place = follower->next;
    for (int slot = 0; slot < MOST_HANDED; slot++) release(exchange, follower->handed[slot]);
    unlock(exchange);
}

void follower_move(Exchange *exchange, Follower *follower, const uint8_t *digest, int64_t index, int64_t accepted) {
    lock(exchange);
    bool is_alike = accepted == follower->accepted && !memcmp(digest, follower->digest, HASH_BYTES);
    memcpy(follower->digest, digest, HASH_BYTES);
    follower->index = index, follower->accepted = accepted, follower->is_announced = false;
    for (Buffer **slot = follower->handed; slot < follower->handed + MOST_HANDED; slot++)
        if (*slot && !(is_alike && is_near(follower, digest, (*slot)->index))) release(exchange, *slot), *slot = NULL;
    unlock(exchange);
}

void follower_wait(Exchange *exchange, Follower *follower, const double *until_s, bool (*stand_in)(Follower *)) {
    lock(exchange);
    follower->stand_in = stand_in, follower->is_waiting = true, exchange->waiting++;
    while (!follower->is_announced && !follower->has_stand_in && now_s() < *until_s)
        condition_wait(&follower->announced, &exchange->mutex, *until_s);
    while (follower->has_stand_in) follower->is_announced = true, pthread_cond_wait(&follower->announced, &exchange->mutex);
    follower->is_waiting = false, exchange->waiting--;
    unlock(exchange);
}

Buffer *follower_take(Exchange *exchange, Follower *follower) {
    lock(exchange);
    Buffer **slot = &follower->handed[follower->index % MOST_HANDED], *buffer = *slot;
    *slot = NULL;
    exchange->handed += buffer != NULL;
    unlock(exchange);
    return buffer;
}
