# Evidence for a last copy

## The problem
Before a site gave up its last copy of a version, the evicting machine downloaded that version whole. With many versions nearly every victim is a last
copy. A model that traced bursts and streams of releases found that a burst on full disks took 4.8 floors, and that a release which changed 1% cost a
site a whole copy. Even a look took five requests for each file, in three round trips.

## Requests and bytes
These are for ten victims that are asked about together, each with four files of 9 MB and two small ones, on loopback and with no repeats of late requests.

| | Before | After |
|---|---|---|
| A look at Weightline's own origin | 240 requests, 182 kB of objects | 1 request, no object |
| A last copy's whole evidence there | 600 requests, 361 MB | 92 requests, 180 kB of chunk lists and as much in hashes |
| A look at a bucket | 240 requests, three round trips | 160 requests, two round trips |
| The whole evidence at a provider, or at a declared store | 600 requests, 361 MB | The look |
| The whole evidence at any other bucket | 600 requests, 361 MB | 432 requests, 361 MB |

The origin hashed 1 GB from a virtual disk for 0.9 s of processor time. Sending it from the page cache and hashing it at the other end took 1.3 s.
No real provider was tried, so those rows rest on SeaweedFS and a fake bucket.

## How the origin is asked
| Option | Why not, or what it costs |
|---|---|
| A POST, from a second HTTP client | Tokens, certificates, proxies, throttling and the lab's cuts would all be written twice, and agents would load another library |
| **A read of a key that holds the question** | Chosen. It has the rights of any read, and an origin of 0.8.0 answers 404. A URL holds only 120 hashes, so a larger batch is several requests at once |

The look's answer vouches only for copies that are plainly intact. Every other copy takes the path that a bucket's takes. So the rules for marks, rewritten
objects and links exist once, and a file that the origin cannot open holds up no other victim.

## How it hashes
| Option | Why not, or what it costs |
|---|---|
| One request that streams hashes until the file ends | A node gives up after 5 s of silence, which a queue for a slow disk exceeds |
| A job with an id, whose verdict is polled | It needs state, expiry and a limit on jobs, and whoever joins late gets a verdict on bytes that were read before they asked |
| **Each request returns the hashes that are ready within a second** | Chosen. The caller compares them with the chunk list, as it would its own. Progress, resuming and cancelling need no further code. A far caller loses a round trip each second |

A request says how long ago its caller first asked, and is given only hashes of reads that began since then. So callers share what they can, and no
evidence is older than the question. Reads bypass the page cache, which would hide rot on the disk. Four threads serve those who wait. One serves the
reserve and the scrub, and rests nine tenths of the time while weights are being sent. In the lab, hashing is charged to the origin's cap like sending.

## The look at a bucket
A file's key has an id that only a listing gives, so two round trips are the least. The second reads one byte, which also gives the object's date and shows an
archived object, and the chunk list, which gives its own date. That made two HEAD requests needless. Leaving out the chunk list would save a third of the
rest, but a version cannot be fetched without it.

## Several stores
Each store is judged on the whole version. Judging file by file would also free a copy when each store lacks another file. Mending ends that state within
seconds, so the copy stays until then. A store that is away would cost each eviction a timeout, so the others wait 2 s for it once, and then not for 30 s.

Two stores that were both hashed once need only a look. An agent cannot mark a copy that it has found rotten, so it remembers that copy, and no longer counts its mark.

The declaration that a store checks itself is one of the store's options, since those already reach every node, site and mirror record. A host under
`amazonaws.com` does not count by that alone, because a load balancer in front of anybody's server has such a name.

## Bursts and streams
These are single runs on a host whose cores were nearly all busy.

| Case | Before | After |
|---|---|---|
| `sole-victims --seed 11 --machines 8 --mirror`, p99 in floors | | 1.14, with 1.00 copies from the origin |
| The same with no mirror | | 4.42, with 1.01 copies from the origin |
| What enters a site for five releases that each change 0.7% of 42 MB | Over 130 MB | 2.0 MB |
| What a narrow site reads of three victims of 24 MB | 72 MB | Nothing |

The second row is a miss. The lab's origin hashes no faster than it sends, which is four times a machine's link, and each victim is as large as the new version.
That accounts for about two floors beside the fetch. The rest was not traced, but the slowest starts had been moved to other machines meanwhile.
Hashing at the origin frees the sites' links, and gains time only as far as the origin's disk is faster than its network.
