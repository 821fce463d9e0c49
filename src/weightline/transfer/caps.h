// Holding threads to rates: a link's, a rack's, and the agent's share of the cores. caps.py has the same fields.
//
// Times are seconds on the monotonic clock, as in Python.

#pragma once
#include <pthread.h>
#include <stdbool.h>
#include <stdint.h>

// A RateLimiter, whose one number other processes may share.
typedef struct {
    _Atomic double *free_at;
    double per_s;  // 0 for no limit.
} Cap;

// One direction of the machine's link.
typedef struct {
    Cap machine, uplink;
    _Atomic int64_t wire_bytes, plain_bytes, cross_rack_bytes, origin_bytes;
} Link;

// Where the other end of some traffic is.
enum { SAME_RACK, OTHER_RACK, AT_ORIGIN };

// Each of these books something, and returns the time at which it may pass.
double cap_reserve(const Cap *cap, double count);
double link_reserve(Link *link, int64_t wire_bytes, int64_t plain_bytes, int64_t other_end);
// Books the processor time that this thread has used beyond `paid_s`, and moves that on.
double cores_reserve(const Cap *cores, double *paid_s);

double now_s(void);
double thread_s(void);  // This thread's processor time.
void sleep_until(double time_s);
void condition_init(pthread_cond_t *condition);
// Returns false once the time has come.
bool condition_wait(pthread_cond_t *condition, pthread_mutex_t *mutex, double until_s);

static inline int64_t least(int64_t a, int64_t b) { return a < b ? a : b; }
static inline double later(double a, double b) { return a > b ? a : b; }
