// The functions that caps.h describes.

#define _GNU_SOURCE
#include "caps.h"

#include <errno.h>
#include <stdatomic.h>
#include <time.h>

static const double SAVINGS_S = 0.02;  // As in common/rate_limiter.py.

static double read_clock(clockid_t clock) {
    struct timespec now;
    clock_gettime(clock, &now);
    return now.tv_sec + now.tv_nsec / 1e9;
}

static struct timespec timespec_of(double time_s) { return (struct timespec){time_s, (time_s - (time_t)time_s) * 1e9}; }

double now_s(void) { return read_clock(CLOCK_MONOTONIC); }

double thread_s(void) { return read_clock(CLOCK_THREAD_CPUTIME_ID); }

void sleep_until(double time_s) {
    struct timespec until = timespec_of(time_s);
    while (clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &until, NULL) == EINTR) continue;
}

void condition_init(pthread_cond_t *condition) {
    pthread_condattr_t monotonic;
    pthread_condattr_init(&monotonic);
    pthread_condattr_setclock(&monotonic, CLOCK_MONOTONIC);
    pthread_cond_init(condition, &monotonic);
}

bool condition_wait(pthread_cond_t *condition, pthread_mutex_t *mutex, double until_s) {
    struct timespec until = timespec_of(until_s);
    return pthread_cond_timedwait(condition, mutex, &until) != ETIMEDOUT;
}

double cap_reserve(const Cap *cap, double count) {
    if (!cap->per_s) return 0;
    double earliest = now_s() - SAVINGS_S, free_at = *cap->free_at, due;
    do due = later(free_at, earliest) + count / cap->per_s;
    while (!atomic_compare_exchange_weak(cap->free_at, &free_at, due));
    return due;
}

double link_reserve(Link *link, int64_t wire_bytes, int64_t plain_bytes, int64_t other_end) {
    link->wire_bytes += wire_bytes;
    link->plain_bytes += plain_bytes;
    double due = cap_reserve(&link->machine, wire_bytes);
    if (other_end == SAME_RACK) return due;
    link->cross_rack_bytes += wire_bytes;
    if (other_end == AT_ORIGIN) link->origin_bytes += wire_bytes;
    return later(due, cap_reserve(&link->uplink, wire_bytes));
}

double cores_reserve(const Cap *cores, double *paid_s) {
    double before_s = *paid_s;
    return cap_reserve(cores, (*paid_s = thread_s()) - before_s);
}
