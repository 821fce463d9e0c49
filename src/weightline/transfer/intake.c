// The functions that intake.h describes. Nothing is written or announced before it has passed its hash.

#define _GNU_SOURCE
#include "intake.h"

#include <errno.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>

enum { RECEIVE_MS = 1000, READIED_BYTES = 16 << 20 };
static const double SAMPLE_DELAY_S = 0.01;  // A thread looks up its waits for a core after so much time on one.

static void lock(Crew *crew) { pthread_mutex_lock(&crew->mutex); }
static void unlock(Crew *crew) { pthread_mutex_unlock(&crew->mutex); }

static void tell(Crew *crew) {
    crew->has_news = true;
    pthread_cond_signal(&crew->news);
}

static void count_at_work(Crew *crew, int change) {
    double now = now_s();
    if (crew->at_work) crew->counts.own_s += now - crew->at_work_since;
    crew->at_work += change;
    crew->at_work_since = now;
}

static void mark_at_work(Crew *crew, int change) { lock(crew), count_at_work(crew, change), unlock(crew); }

// Returns whether to go on.
static bool halt(Intake *intake, int reason) {
    Crew *crew = intake->crew;
    lock(crew);
    intake->halt = reason;
    crew->halted += !intake->is_stopped;
    pthread_cond_signal(&crew->news);
    while (intake->halt && !intake->is_stopped) pthread_cond_wait(&crew->work, &crew->mutex);
    unlock(crew);
    return !intake->is_stopped;
}

// Leaves a buffer there that nobody else uses. Returns false if there is no memory.
static bool own(Intake *intake, Buffer **buffer, int64_t size) {
    if (*buffer && !(*buffer)->is_lent && (*buffer)->capacity >= size) return true;
    buffer_release(intake->crew->exchange, *buffer);
    return (*buffer = buffer_take(intake->crew->exchange, size));
}

// Whether the flow's frame answers a piece of that size. If it says that the piece is lacking, the body has no bytes.
static bool is_answer(const Flow *flow, const Job *job, int64_t size, Body *body) {
    int kind = flow->bytes[0];
    *body = (Body){flow->bytes + HEADER_BYTES, pump_body_bytes(flow), kind - KIND_ENCODED};
    if (kind == KIND_PIECE) body->encoding = body->size < size ? EXPONENT_TIERS : PLAIN;
    if (kind == KIND_NOT_AVAILABLE) return body->bytes = NULL, job->may_lack;
    return body->encoding >= 0 && body->encoding < ENCODINGS && body->size <= size;
}

// Returns whether to go on.
static bool receive(Intake *intake, int64_t size, Body *body) {
    Flow *flow = intake->flow;
    const Job *job = intake->job;
    if (own(intake, &intake->buffer, size)) {
        flow->bytes = intake->buffer->room - HEADER_BYTES;
        flow->capacity = HEADER_BYTES + intake->buffer->capacity + TAG_BYTES;
    } else {
        flow->capacity = 0;
        flow->error = -ENOMEM;
    }
    while (!intake->is_stopped) {
        // The last of a job may have nothing behind it, so it must not be expected to be as long as the others.
        bool is_amid = job->stored && job->stored + 1 < job->count;
        pump_receive(flow, RECEIVE_MS, is_amid ? job->wire_bytes / job->stored * 15 / 16 : 0);
        if (flow->end && is_answer(flow, job, size, body)) {
            flow->end = flow->done = 0;
            if (body->encoding == PLAIN || own(intake, &intake->scratch, size)) return true;
            flow->error = -ENOMEM;
        }
        if (flow->end || flow->error || pump_is_too_long(flow)) halt(intake, OTHER_FRAME);
    }
    return false;
}

// The frame that followers get. Chunks from the origin are packed here, once for all of them.
static Buffer *frame_for_followers(Intake *intake, int64_t index, Body body) {
    const Crew *crew = intake->crew;
    const File *file = intake->job->file;
    if (index == CHUNK_LIST) return NULL;
    if (!intake->flow) {
        int64_t accepted = exchange_wanted(crew->exchange, file->digest, index);
        bool encodes = accepted && is_worth_encoding(&intake->sampler, file, accepted);
        if (!(encodes || (accepted && file->is_direct)) || !own(intake, &intake->buffer, body.size)) return NULL;
        if (encodes) body = encode(crew->instructions, body, accepted, intake->buffer->room, &intake->sampler);
        if (body.encoding == PLAIN && !file->is_direct) return NULL;  // Copying it costs as much as reading the cache.
        if (body.encoding == PLAIN) body.bytes = memcpy(intake->buffer->room, body.bytes, body.size);
    }
    intake->buffer->body = body;
    return intake->buffer;
}

// How much longer this thread has waited for a core than when this was last asked.
static double new_delay_s(Intake *intake) {
    if (intake->paid_s < intake->sampled_s + SAMPLE_DELAY_S) return 0;
    intake->sampled_s = intake->paid_s;
    double before_s = intake->delayed_s;
    unsigned long long delay_ns;
    FILE *statistics = fopen("/proc/thread-self/schedstat", "re");
    if (statistics && fscanf(statistics, "%*s %llu", &delay_ns) == 1) intake->delayed_s = delay_ns / 1e9;
    if (statistics) fclose(statistics);
    return intake->delayed_s - before_s;
}

// Sleeps until the link's caps and the share of the cores allow what has just been done.
static void pay(Intake *intake, int64_t wire_bytes, int64_t plain_bytes, Counts *counts) {
    Crew *crew = intake->crew;
    double paid_s = intake->paid_s, now = now_s(), cores_due = cores_reserve(crew->cores, &intake->paid_s);
    double link_due = later(link_reserve(crew->link, wire_bytes, plain_bytes, crew->other_end), now);
    double due = later(link_due, cores_due);
    counts->busy_s = intake->paid_s - paid_s + new_delay_s(intake) + due - link_due;
    if (due == now) return;
    lock(crew);
    while (!intake->is_stopped && condition_wait(&crew->work, &crew->mutex, due)) continue;
    unlock(crew);
}

int64_t intake_write(Intake *intake) {
    Job *job = intake->job;
    return pages_write(&intake->pages, job->file, &job->place, job->first + job->stored, intake->plain);
}

// Returns the piece's outcome, which is UNDER_WAY if the intake was stopped.
static int store(Intake *intake, int64_t index, Body body, Counts *counts) {
    const Crew *crew = intake->crew;
    File *file = intake->job->file;
    int64_t size = piece_bytes(file, index);
    if (!body.bytes) return LACKING;
    intake->plain = decode(crew->instructions, body, intake->scratch ? intake->scratch->room : NULL, size);
    if (!intake->plain || !piece_matches(crew->instructions, file, index, intake->plain)) return WRONG;
    double began = now_s();
    if (index == CHUNK_LIST) file_learn(file, intake->plain);
    else if ((intake->error = intake_write(intake)) && !halt(intake, UNWRITTEN)) return UNDER_WAY;
    counts->disk_s = now_s() - began;
    Buffer *frame = frame_for_followers(intake, index, body);
    counts->plain_bytes = size;
    // A list does not queue behind other stripes' chunks, which would cost every hop a chunk's time.
    if (index == CHUNK_LIST) link_reserve(crew->link, size, size, crew->other_end);
    else pay(intake, body.size, size, counts);
    file->held[index] = true;
    counts->forwarded = exchange_announce(crew->exchange, file->digest, index, frame) && index != CHUNK_LIST;
    return STORED;
}

// Counts one piece, and returns whether the job goes on. If not, the job may be gone by then.
static bool settle(Intake *intake, int outcome, int64_t wire_bytes, const Counts *counts) {
    Crew *crew = intake->crew;
    Job *job = intake->job;
    bool goes_on = false;
    lock(crew);
    count_at_work(crew, -1);
    crew->counts.plain_bytes += counts->plain_bytes;
    crew->counts.forwarded |= counts->forwarded;
    crew->counts.starved_s += counts->starved_s;
    crew->counts.disk_s += counts->disk_s;
    crew->counts.busy_s += counts->busy_s;
    if (outcome == STORED) job->wire_bytes += wire_bytes, goes_on = ++job->stored < job->count;
    if (!goes_on) job->outcome = outcome;
    bool is_due = crew->counts.plain_bytes >= crew->wanted_bytes || crew->at_work_since >= crew->soon_s;
    if (is_due || outcome != STORED || !(goes_on || intake->jobs)) tell(crew);
    unlock(crew);
    return goes_on;
}

static void do_job(Intake *intake) {
    Job *job = intake->job;
    for (int64_t index = job->first, taken_until = 0, used_bytes = 0; !intake->is_stopped; index++) {
        int64_t size = piece_bytes(job->file, index);
        Counts counts = {0};
        Body body;
        if (index >= taken_until && job->count > 1) {
            mark_at_work(intake->crew, +1);
            taken_until = pages_take(&intake->pages, job->file, &job->place, index, job->first + job->count, READIED_BYTES);
            mark_at_work(intake->crew, -1);
        }
        if (!intake->flow) body = (Body){job->arrived + used_bytes, least(size, job->arrived_bytes - used_bytes), PLAIN};
        else if (receive(intake, size, &body)) counts.starved_s = pump_starved_s(intake->flow);
        else return;
        used_bytes += body.size;
        mark_at_work(intake->crew, +1);
        if (!settle(intake, store(intake, index, body, &counts), body.size, &counts)) return;
    }
}

// Takes off the first job that can be done now.
static Job *take_job(Intake *intake) {
    for (Job **place = &intake->jobs, *job; (job = *place); place = &job->next) {
        bool has_hashes = job->first == CHUNK_LIST || file_holds(job->file, CHUNK_LIST);
        if (has_hashes && (intake->flow || job->arrived) && (job == intake->jobs || job->may_overtake)) {
            if (!(*place = job->next)) intake->jobs_end = place;
            return job;
        }
    }
    return NULL;
}

static void *run(void *argument) {
    Intake *intake = argument;
    Crew *crew = intake->crew;
    sigset_t signals;
    sigfillset(&signals), pthread_sigmask(SIG_BLOCK, &signals, NULL);
    pthread_setname_np(pthread_self(), "intake");
    exchange_count_receivers(crew->exchange, +1);
    for (bool was_list = false; !intake->is_stopped;) {
        lock(crew);
        if (was_list) pthread_cond_broadcast(&crew->work);
        while (!intake->is_stopped && !(intake->job = take_job(intake))) pthread_cond_wait(&crew->work, &crew->mutex);
        unlock(crew);
        if (!intake->is_stopped) was_list = intake->job->first == CHUNK_LIST, do_job(intake);
    }
    if (intake->flow) intake->flow->capacity = intake->flow->end = intake->flow->done = 0;
    buffer_release(crew->exchange, intake->buffer), buffer_release(crew->exchange, intake->scratch);
    exchange_count_receivers(crew->exchange, -1);
    pages_close(&intake->pages);
    return NULL;
}

int64_t intake_start(Intake *intake) {
    intake->jobs_end = &intake->jobs;
    return -pthread_create(&intake->thread, NULL, run, intake);
}

void intake_add(Intake *intake, Job *job) {
    lock(intake->crew);
    *intake->jobs_end = job, intake->jobs_end = &job->next;
    if (!intake->job) pthread_cond_broadcast(&intake->crew->work);
    unlock(intake->crew);
}

void intake_fill(Intake *intake, Job *job, const uint8_t *arrived, int64_t arrived_bytes, int64_t may_overtake) {
    lock(intake->crew);
    job->arrived = arrived, job->arrived_bytes = arrived_bytes, job->may_overtake = may_overtake;
    pthread_cond_broadcast(&intake->crew->work);
    unlock(intake->crew);
}

void intake_resume(Intake *intake) {
    lock(intake->crew);
    intake->halt = RUNNING;
    intake->crew->halted--;
    pthread_cond_broadcast(&intake->crew->work);
    unlock(intake->crew);
}

void intake_stop(Intake *intake) {
    lock(intake->crew);
    intake->is_stopped = true;
    intake->crew->halted -= intake->halt != RUNNING;
    pthread_cond_broadcast(&intake->crew->work);
    unlock(intake->crew);
    pthread_join(intake->thread, NULL);
}

void crew_init(Crew *crew) { condition_init(&crew->work), condition_init(&crew->news); }

void crew_wait(Crew *crew, int64_t bytes, double soon_s, double longest_s) {
    cores_reserve(crew->cores, &crew->paid_s);  // The intakes sleep for it.
    double now = now_s();
    lock(crew);
    crew->wanted_bytes = bytes, crew->soon_s = now + soon_s;
    while (!crew->has_news && !crew->halted && condition_wait(&crew->news, &crew->mutex, now + longest_s)) continue;
    count_at_work(crew, 0);
    crew->counted = crew->counts;
    crew->counts = (Counts){0};
    crew->has_news = false;
    unlock(crew);
}

void crew_wake(Crew *crew) { lock(crew), tell(crew), unlock(crew); }
