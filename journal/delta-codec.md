# The delta codec, and publishing with a base

## The problem

A step of training changes 0.5% to 5% of a model's values, in every chunk, so sharing files or chunks saves nothing. Others send XOR+zstd.
A prototype showed that a third of that size is enough, since the chance of a change halves with each exponent and the receiver knows the base's exponents.
It knew only BF16 and E4M3 at even offsets, and without AVX-512 it made 0.5 and applied 0.7 GB/s.

The real pairs below are SmolLM2-135M-Instruct after 1, 5 and 20 steps of GRPO with a toy reward, with AdamW at 3e-6 on FP32 masters.
In them 0.6%, 2.1% and 4.7% of the values change. Rates are from one core of a busy EPYC.

## The codec

| Choice | Instead of | Why |
|---|---|---|
| Classes end at quantiles of the changed values' top bits | A pivot exponent and a stride | It needs no type. F16 gets 0.335 of XOR+zstd with no code of its own, and files without headers work |
| A bitmap for each class, moved with `pext` and `pdep` | Searching for each change's rank | AVX2 is nearly as fast as AVX-512, and the portable path applies 0.9 to 1.8 GB/s |
| Width and alignment by a vote of 48 changes | The tensor's stated type | A safetensors header of odd length costs under 2% |
| Dense blocks packed inside the record | A second way to fetch a chunk | The receiver has one case |

Its sizes are 0.286%, 0.840% and 1.731% of the release. The prototype's were 0.281%, 0.818% and 1.73%, on another run of the same recipe.

Where low bytes are replaced at random, as in the workloads, exponents say nothing. The delta is then 0.66 of XOR+zstd, and the entropy is 0.62.
A mode for raw low bytes would gain those 6%, and was left out because no trainer changes values so. With 0.04% of FP8 values changed, it is 0.43.

At 96% changed, a delta is 41% of the file, against 67% packed, and is applied at 0.35 GB/s. So a file gets none above 40%.

Two changes were timed alone, in seconds for a GB with 2.1% changed, making and applying:

| | AVX-512 | AVX2 |
|---|---|---|
| At first | 0.261, 0.193 | 0.291, 0.217 |
| Listing set bits with `vpcompressb` | 0.248, 0.181 | The same |
| One class at a time, so that no register spills | 0.244, 0.185 | 0.282, 0.200 |

Counting instructions had promised 35% for the two. The profile is flat, and each change costs 8 to 10 ns on either side.

## Publishing

Without a base, the publisher takes 1.35 processor seconds for 1.07 GB, nearly half of it SHA-256. The least that a base adds, for each GB, is 0.06 to read it,
0.13 to verify it, 0.24 to code and 0.21 to try the record: 0.64 in all. Neither check can go. A delta from a wrong folder passes its trial, and would
then cost every machine a whole fetch.

| Step | Added processor seconds for 1.07 GB |
|---|---|
| A Python loop over chunks, within the upload's own pass | 1.2 to 1.3 |
| Reusing the parts' buffers | No clear gain in the median. One run had spent 0.8 s in clearing fresh pages, which no later profile showed |
| Comparing each block in C while it is in the cache | No clear gain |
| One native call for each part of 8 MiB | 0.8 |

So the cost was the interpreter's lock, taken four to six times for each chunk, and not the memory. Reading the base from the origin adds another 0.8.

A sample of twelve places decides whether a large file is worth coding, and which of several unnamed files it follows. Giving up after a bad beginning
would misjudge a file that starts with a retrained embedding.

## Left open

- Publishing with a base took 1.7 times as long on 32 busy cores, where four files' SHA-256 should have set the pace. That run was not profiled.
  Elsewhere the sample ended only 0.1 to 0.2 s into the publish, and the upload can run only a few parts ahead of it, so look there first.
  On four cores shared with the origin, 1.07 GB in four files took 1.56 s without a base, 1.96 s with `--base-dir` (1.26 times) and 2.24 s from the origin (1.44), as medians of three.
  There the sample ended at 0.15 s and the deltas were stored 0.03 s after the last part, so the rest is processor time.
- Each small file still has its own delta file, which doubles the uploads. With 400 files of 100 kB and `--base-dir`, on four busy cores, the ratio fell from 2.5 to 1.5 in three steps. The publisher's processor time was
  3.4 s at first, 2.6 s once their headers were parsed without a thread, 2.3 s once their deltas were looked up together, and 1.5 s once the base's chunk lists were hashed from the folder. Without a base it is 0.7 s.
  Taking those lists from a listing gained nothing, since it shows them only for files of one chunk.
- A rank's delta uses only that rank's part of the base, so a tensor that moves between ranks travels packed.
- There is no NEON path, and `pdep` is slow on AMD's processors before Zen 3. Neither was timed.
