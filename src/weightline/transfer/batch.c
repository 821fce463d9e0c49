// Calls one native function on each chunk of a run, so that Python gives up the GIL once for them all.

#include <stdint.h>

typedef int64_t Step(int64_t instructions, const uint8_t *from, int64_t from_bytes, uint8_t *to, int64_t to_bytes);

typedef struct {
    const uint8_t *from;
    int64_t from_bytes;
    uint8_t *to;
    int64_t to_bytes;  // Replaced by the step's result.
} Job;

// If `abut`, each job writes where the one before it ended. A result of 0 leaves a gap for that job's input.
int64_t batch_run(Step *step, int64_t instructions, Job *jobs, int64_t count, int abut) {
    for (Job *job = jobs; job < jobs + count; job++) {
        if (abut && job > jobs) job->to = job[-1].to + (job[-1].to_bytes ? job[-1].to_bytes : job[-1].from_bytes);
        job->to_bytes = step(instructions, job->from, job->from_bytes, job->to, job->to_bytes);
    }
    return 0;
}
