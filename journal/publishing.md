# Publishing and the origin's layout

Every figure here was taken on a shared 32-core machine with other work running (load 30 to 90), so only ratios
within one run mean much.

## Storing a file under a hash that is not known yet

A file is stored under its content hash, and the hash must be of the very buffers that are uploaded. But the hash is
known only after the last byte. These options were weighed on paper; only the last was built.

| Option | Why not |
|---|---|
| Hash, then upload | For one large file the two times add up: 0.53 s + 1.14 s for 1 GiB, or 1.5x, against a target of 1.3x. A remote source is downloaded twice |
| Upload under a scratch name, then rename | A bucket's rename is a copy, and S3's plain copy stops at 5 GB |
| Content-addressed blocks of 16-64 MiB | It would resume inside a file, but the origin would no longer hold files that an operator can copy out, and shared blocks make purging harder |
| **Bytes under a fresh id, and a small record under the hash** | Chosen. One pass, no rename. `--in-place` is the same record pointing elsewhere |

The record's key spells out the size, chunk size and digest, so one listing turns a SHA-256 into a manifest entry.
Only an upload that hashed the bytes writes such a key, so a `PUT` with a wrong hash finds nothing and leaves nothing.
A file of one chunk is the record itself, and costs one write. More than 48 hashes are looked up by paging through
the listing and jumping over the gaps.

Streaming at once loses the chance to skip a file that the origin has. Hints give it back. For a bucket, the key,
ETag, date and size lead to the hash. For a local file, four samples say "probably seen", and then it is hashed
before anything is sent. The samples are from deep inside, since fine-tunes share their size and header.

The price: a half-sent file starts over, because obstore does not expose multipart upload ids. A publisher killed
between a large file's last part and its record leaves an object under `data/` that nothing collects.

## Purge against publish

A publisher sees that a file is there, a purge deletes it, and the publisher commits: a saved version with no bytes.
Asking the catalog again just before the delete only narrows the gap, and a lease fails when the purger pauses.

Instead, each side writes before it looks (holds and marks; see `origin/purge.py`), and no key is used twice, so a late
delete hits only the copy that was marked. No clock is involved. Holds also protect versions that a restored catalog
has forgotten.

`tests/contract/origin/test_purge.py` pauses both sides at seeded requests. With marks ignored, 3 of its 60 cases fail; with holds
ignored, 24. `tests/system/publish/test_faults.py` runs the race on a live cluster while the origin and controllers are killed,
paused and cut off: in the one run that was counted, 200 versions were published, read back and purged, and none lost a byte.

Reading the API's code turned up a hole: publishing a purged version's bytes again revived it, and a paused purge would
then have deleted the new hold and the bytes. A revived version stayed retired anyway, so a purge is now final.

## One client for the stand-in and for buckets

The stand-in speaks the part of S3 that obstore uses, so every local test runs the code that a real bucket gets. Parts go
straight to their offsets in one file. Running against SeaweedFS still found a difference: told to list after a folder's
exact name, it skips that folder, and a file that had been uploaded was reported missing.

## Hidden files

0.1.0 published a folder's `.env` to every machine, under a name that can never take other bytes. A list of dangerous names would miss the next one, so
dotted names are left out unless a pattern spells out the dot. Leaving out all of them would break models without a word of error, though: PyTorch's
distributed checkpoints keep their index in `.metadata`, and Zarr's in `.zarray`. Those few are always taken.

Two traps. A version that 0.1.0 saved with dotfiles would have been "other bytes" when published again, and could not have been repaired, so a saved
version's own paths are never hidden. And `--include` means "only", so `--include .vocabulary` alone would have spent a name on that one file; it is refused.

## A hub's cache as the source

Publishing real downloads showed two slips. A model's `snapshots/` or `blobs/` folder, one level from the right one, was saved without a word, which spent the name on a layout that no
server loads. And every `--local-dir` download drew a warning about `.cache`, with advice that could not work. The first is now refused and the second is silent.

## Speed

`python -m bench.publish`, median of three, in seconds. The ratio is to the slowest of the three stages alone, run by run.

| Case | Read | Hash | Upload | Publish | Ratio (range) |
|---|---|---|---|---|---|
| 4 x 512 MiB | 0.05 | 0.27 | 1.13 | 1.03 | 0.95 (0.81-0.96) |
| 1 x 1 GiB | 0.05 | 0.53 | 1.14 | 1.03 | 0.94 (0.90-0.98) |
| 4 x 32 MiB | 0.005 | 0.018 | 0.083 | 0.096 | 1.17 (0.98-1.28) |
| 4 x 32 MiB from SeaweedFS (`--bucket`, a later run) | 0.066 | 0.033 | 0.208 | 0.280 | 1.15 (1.08-1.41) |
| 5,000 x 2 kB | 0.04 | 0.007 | 3.05 | 3.21 | 1.05 (1.02-1.11) |
| 200 versions of 2 MiB, in a row | 0.23 | 0.29 | 1.45 | 5.58 | **3.85** (3.46-4.19) |

**Small versions miss the target.** A trace of one took 30 ms: 2 to ask whether the name is taken, 16 to upload, and 11 to
commit (a hold, a claim and the catalog, each a durable write that must follow the last). The commit alone takes longer than
the bare upload's 7 ms. Local files of up to 8 MiB now skip the hint and write data and record together, which removes one
round of writes. The gain is not shown: the only later run was under heavier load, at 6.1 (3.6-8.6, two runs).

A later trace, on 11 cores of its own, took 52 ms: 5 to ask about the name, 6 to list, read, hash and look up, 13 to upload, 2 to list again and end the event loop, and
25 for the `PUT`. With every disk in memory it still took 34 ms, so it is mostly a chain of some fifteen hand-overs between processes, and only partly syncs. Before overlapping
any of them we measured the most that this could give, by leaving steps out of a scratch copy (200 versions, two alternating runs each):

| Left out | Seconds | Over the bare upload |
|---|---|---|
| Nothing | 9.8, 11.2 | 3.3, 3.4 |
| Asking about the name, the controller's barrier, a new event loop for each call | 8.0, 9.6 | 3.4, 3.1 |
| Those, and the hold and the claim | 7.4, 6.9 | 2.9, 2.2 |

So overlapping is worth 15-18% at the very most, and even giving up safety against purges and restores would not come near 1.3: the catalog's commit must follow the upload, and
takes about as long. We changed nothing. The cost is fixed for each version, and vanishes beside any real model.

We then built the one saving that is not an overlap, an event loop and threads kept between calls. In alternating runs 200 versions took 8.2 and 10.0 s with it, and 8.8 and 9.9 s
without, so it was dropped. Merging the hold with the claim would save one sync, but a name would be tied before its bytes are safe from a purge. A trace of 29 ms had 2.8 to ask about the
name, 3.8 to read, hash and look up, 6.5 to upload, 1.5 to finish and 14 for the `PUT`, with no timer in any of them. The cost did not grow over 1,500 versions.
Those who have many versions should publish side by side: eight threads on one client took 2.5-2.8 s for the 200. The bare upload gains as much, so the ratio stays.

Single slow runs of a large file follow the stand-in's CPU time, not the disk: 1.11, 1.15, 1.57 and 1.88 s with 1.7, 1.3, 2.5 and 2.3 s of CPU, while a probe's syncs never waited over 20 ms.
That is the mark of [memory that the host has taken back](verify-before-pin.md#why-skipping-the-re-read-looked-slower), so the benchmark now touches memory before each stage.
The one run of 5.05x for 128 MiB did not come again in 30 tries, which took 0.15 to 0.31 s, nor in 23 runs of the benchmark (0.79-1.24x).
The bare upload of the small versions now runs in one event loop and took 0.8 s against 5.1 s for publishing them, so that ratio is 6.8 although a publish is no slower.

The stand-in syncs after each part. Syncing only at the end gave 1.18 s against 1.48 s for one file, but 3.04 s against 2.02 s
for four, and a run with `posix_fadvise` did not finish in the time allowed. The noise was as large as the differences, so this is
not settled.

With the origin on a tmpfs, on 16 cores, the bare upload is far quicker, and the ratios are worse: 1.31 and 1.29 for four files of 512 MiB, and 2.3 and 3.0 for four of 32 MiB (medians of three, in two batches).
The small version took 0.17 to 0.20 s against 0.07. The commit is 35 ms of that, and the requests before and after the parts about 40.
A trace on a busy host showed parts of 8 MiB taking 20 to 60 ms to read, mostly, we think, to fault in their buffers. In huge pages they took 10 to 30 ms in most reads, but the large case stayed at 1.28, so the gain is not shown.
From SeaweedFS the large case took 1.68. More parts in flight are the next thing to try.

Memory is bounded by the parts in flight, not by the model: the command peaked at 577-729 MiB for ten files of 200 MiB.

## What failed along the way

- aiohttp's `iter_chunks` looped for ever on an empty body, which a purge's marks have. The stand-in now reads until a piece is empty.
- Ctrl-C left parts at the origin. obstore aborts an upload whose input fails, but not one that is dropped, and `asyncio.gather`
  plus our own clean-up cancelled each task twice, cutting short the wait for that abort.

## Broken models

The `gguf` and `onnx` packages would add 96 MB and read only local files, so the headers are read by our own code through
ranged reads. It was checked against files that `gguf`, `onnx`, `h5py` and `torch` wrote, whole and cut. A GGUF with
250,000 tokens takes 0.3 s. Refusing every file that lacks the header its name suggests was rejected, since synthetic
models are random bytes under real names; a header of zeros is refused.

## Retries and odd keys

obstore counts its retry limit from a request's first attempt, so with 15 s any slow part had no second try. It is now 45 s,
above the 30 s limit on silence. obstore never retries a 400, and offers no call for one part, so `RequestTimeout` sends the whole file again.

obstore fails a whole page of a listing on one key with `//`. Listing folder by folder fails in the same way on the folder
that holds the key, and botocore is large. So that one listing is sent by us, to a URL that obstore signs.
