// The threads that receive, check and write a stripe's pieces, for as long as its source is open. Python queues jobs
// and reads counters; intake.py has the fields above each "Private".

#pragma once
#include "exchange.h"
#include "pages.h"
#include "pump.h"

enum { UNDER_WAY, STORED, LACKING, WRONG };

// Neighbouring pieces of a file. The caller keeps it, and all that it points to, until it has an outcome.
typedef struct Job {
    File *file;
    Place place;
    int64_t first, count;
    int64_t may_lack;        // The peer may answer that it does not have this one piece.
    const uint8_t *arrived;  // The pieces' bytes, for an intake that has no connection.
    int64_t arrived_bytes;
    int64_t may_overtake;  // It need not wait for earlier jobs whose bytes have not arrived.
    _Atomic int64_t stored, wire_bytes;
    _Atomic int64_t outcome;  // LACKING and WRONG are about the piece after those that were stored.
    struct Job *next;
} Job;

// What has happened since the last `crew_wait`.
typedef struct {
    int64_t plain_bytes;
    int64_t forwarded;  // A peer was waiting for one of the pieces.
    double starved_s;   // The source's own figure.
    double own_s;       // The time in which some intake was not waiting for its source.
    double disk_s;
    double busy_s;  // The time in which threads ran, waited for a core, or were held to the agent's share of them.
} Counts;

// What the intakes of one source share.
typedef struct {
    Exchange *exchange;
    Link *link;
    const Cap *cores;
    int64_t other_end, instructions;
    double paid_s;  // For the thread that calls `crew_wait`.
    Counts counted;
    // Private:
    Counts counts;
    pthread_mutex_t mutex;
    pthread_cond_t work, news;
    bool has_news;
    int halted, at_work;
    int64_t wanted_bytes;
    double soon_s, at_work_since;
} Crew;

// Why an intake waits for `intake_resume`.
enum {
    RUNNING,
    OTHER_FRAME,  // The flow has a message or an error, or a frame that answers nothing. The caller takes it.
    UNWRITTEN,    // The write of a sound chunk failed with `error`. The caller repeats it with `intake_write`.
};

typedef struct {
    Crew *crew;
    Flow *flow;  // NULL for the origin. Nobody else receives from it, except while the intake is halted.
    _Atomic int64_t halt;
    int64_t error;
    // Private:
    pthread_t thread;
    _Atomic bool is_stopped;
    Job *jobs, **jobs_end, *job;
    Buffer *buffer, *scratch;
    const uint8_t *plain;
    Sampler sampler;
    Pages pages;
    double paid_s, sampled_s, delayed_s;
} Intake;

void crew_init(Crew *crew);

// Waits until that many bytes are stored, or any after `soon_s`, or an intake halts or runs out of jobs, or
// `crew_wake` is called, or `longest_s` have passed. It fills `counted`.
void crew_wait(Crew *crew, int64_t bytes, double soon_s, double longest_s);
void crew_wake(Crew *crew);

int64_t intake_start(Intake *intake);
void intake_add(Intake *intake, Job *job);
// Gives a job its bytes. From any thread, also after the intake has stopped.
void intake_fill(Intake *intake, Job *job, const uint8_t *arrived, int64_t arrived_bytes, int64_t may_overtake);
int64_t intake_write(Intake *intake);
void intake_resume(Intake *intake);
// Shut the connection down first. Nothing is written once this has returned.
void intake_stop(Intake *intake);
