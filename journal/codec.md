# Packing weights on the wire

## The problem
A cold burst was at 1.08 of the floor, and the floor is the model's bytes over one link. The only way below it is to send fewer bytes.
The exponents of trained BF16 weights carry about 2.6 bits in 8, so a third of a file is redundant. The codec has to keep up with
links of 25 to 100 Gbit/s on a few cores, need no hint from the publisher, and cost nothing on data that does not shrink.

## Options
| Option | BF16 leaves | Unpack, GB/s a core | Verdict |
|---|---|---|---|
| zstd on a plane of exponents, its own part alone | 0.666 | 3.3 | Too slow above about 25 Gbit/s, before any splitting of planes |
| A fixed 4-bit code with escapes (by counting, not built) | 0.75 | | Gives up a quarter of the gain |
| Tiers of 2-bit codes | 0.671 | 18.5 from memory, 35 in cache | Chosen |

Each tier names the three commonest remaining exponents and passes the rest on. Decoding a tier is one shuffle and one byte expansion for 64 symbols.

## The shape of the code
Only two steps, gathering and spreading the escapes, are written for each instruction set. Splitting numbers into planes and folding bits are
plain loops over a strip of 512 numbers, which the compiler vectorises three times. I expected the extra passes through the first-level cache to
cost a third against one fused loop. They do not: in cache this unpacks at 35 to 40 GB/s, and from memory the reads are the limit.

Rotating each number left by one bit puts the exponent at the top for every type. BF16, F32, F16 and both FP8 types then differ only in their width
and in how many bits of the top byte are not exponent, so F16 came at no extra cost.

The type is found in two steps. 256 sampled bytes show which positions modulo 4 look like exponents; random and 4-bit data stop here, at 7 µs a MiB,
which is nearly all cache misses. Only the candidates that remain are tried on 1,024 numbers.

## What each change gains by itself
SmolLM2-135M, chunks of 1 MiB, one core of a busy Zen 5 host, the best of seven alternating passes. GB/s as pack; unpack.

| Variant | AVX-512, from memory | AVX-512, in cache | AVX2, from memory |
|---|---|---|---|
| No prefetch | 10.8; 13.0 | 24.2; 37.0 | 7.6; 8.4 |
| Prefetch 2 KiB ahead | 12.3; 17.6 | 23.6; 38.8 | 8.4; 11.6 |
| Prefetch 4 KiB ahead | 12.2; 18.5 | 21.0; 35.4 | 8.7; 10.1 |
| That, with the two steps unrolled (shipped) | 14.5; 19.2 | 24.0; 40.5 | 8.6; 11.4 |
| That, with every loop forced to 64 lanes | 14.6; 18.7 | 27.2; 39.5 | 8.6; 8.2 |

Portable code packs at 1.8 and unpacks at 1.4 GB/s. On ARM that pays only below about 10 Gbit/s a core; a NEON version of the two steps is not written.

## What is left of real models
Nothing was tuned on any of them: the thresholds come from counting, and were not changed after the first run.

| Model | As published | Rounded to BF16 | F16 | FP8 (E4M3) |
|---|---|---|---|---|
| SmolLM2-135M-Instruct, SmolLM2-360M-Instruct (BF16) | 0.671, 0.671 | | | |
| bert-base-uncased (F32) | 0.834 | 0.667 | 0.854 | 0.838 |
| flan-t5-base (F32) | 0.837 | 0.670 | 0.857 | 0.838 |
| whisper-small (F32, widened from F16) | 0.738 | | | |
| The lab's synthetic weights | 0.837 | 0.673 | 0.859 | 0.843 |

Whisper shows a loss: its low bytes are zero, and zstd leaves 0.709. Coding every plane would catch that, and was left out, since few large models are stored so.

## A wrong measurement
The first comparison split the planes with numpy, and showed zstd at 0.4 to 1.6 GB/s. Most of that was numpy's temporary arrays. `bench/codec.py` now times zstd's part alone.
