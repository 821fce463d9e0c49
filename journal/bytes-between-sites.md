# Bytes between sites

## The problem

When each site pulls for itself, eight sites take 8.1 copies from the origin, and wait up to 3.7 times as long as their own links need. Sites differ in speed, lie up to 340 ms apart,
and one connection gets a tenth or a twentieth of a link. Some may not be dialled, and some may not be trusted.

Unless it says otherwise, each figure is one live run of `python -m bench.sites` with empty disks, on a shared host at a load of 20 to 120. A floor is a site's own.

## The design

| Question | Options | Chosen |
|---|---|---|
| How to fill a capped path | 32 stripes of one connection; or 4 stripes, each spread over many | The second. A hop costs a chunk's time at its stripe's rate, which at 1 MB/s is 2 s for the first and 0.26 s for the second. That is worked out, and only the second was built. It lies beneath TLS, so there is one handshake, and the data path sees an ordinary peer |
| What a gateway is | A machine that must fetch a copy; or a relay | A relay. It needs no room, and the same code passes on an inner machine, the origin for a guest, and a site that can only dial out |
| Who lets a visitor in | A list in the guidance; or a controller, asked twice a second | The controller. Guidance is advice, and a gateway that was cut off would keep serving a removed site |
| Where guests go | In the trees' last tier; or outside the trees | Outside. The first was built, and a repair made a guest the heir of a site that had gone. Now nothing that a guest says reaches the trees |

## What each change gained

`sites-burst`, seed 1, whose fastest site is far from the origin. Each row adds to the one above.

| Change | Fastest site | Worst site | Origin's copies |
|---|---|---|---|
| The first that worked, on 4 cores | 1.57, 1.64 | 1.57, 1.64 | 1.14, 1.15 |
| Ranges that suit one connection, on 4 cores | 1.50, 1.54 | 1.53, 1.57 | 1.11, 1.15 |
| All cores, and the native data path | 1.35 | 1.35 | 1.11 |
| A window at the origin with a part that is the same for all stripes | 1.32 | 1.32 | 1.11 |
| That window from the last rate and not the peak; ten more chunks ahead between sites | 1.25 | 1.30 | 1.17 |
| The changes of the next table | 1.21 | 1.21 | 1.10 |

`hundred-sites --sites 24`, seed 1, where every link is needed in full, so that no delay is ever made up.

| Change | Worst site | Origin's copies |
|---|---|---|
| Before | 1.98 | 1.47 |
| Slower newcomers wait for their plan; a slow site is moved alone; a starved stream adds no connections | 1.84 | 1.44 |
| One site reads the origin; a spare machine does not displace a site's readers; a burst of chunks does not pass for a faster link | 1.44 | 1.03 |
| The origin is read at an even pace | 1.31 | 1.01 |

Changes that share a row were not timed apart.

## Checking at the gateway

A gateway with no copy left the hashes to the receiver. Nothing wrong was ever stored, but wrong chunks crossed the link between sites. It now follows each visit's requests, and checks every answer.
It asks its source for a file's chunk list if the visitor has not, since a stripe may have that from another.

Ending the connection at a wrong chunk would look like a fault of the network, and the damaged holder would never be told. So the chunk goes as an empty frame, which fails the visitor's own check and draws its usual complaint.

`bench.sites.long_path --near --gb 1.5` has all machines in one process. These are MB/s in three alternating rounds, on a host whose load was between 14 and 47:

| Each on top of the last | From the gateway's own copy | Relayed |
|---|---|---|
| Unchecked | 208, 538, 551 | 318, 354, 373 |
| **Checked** | 759, 646, 703 | 430, 376, 252 |
| Large frames are sealed without the interpreter lock | 817, 738, 293 | 517, 417, 125 |
| A lane's reader waits for a whole segment | 795, 781, 719 | 399, 542, 470 |

The check does not touch the first column, so its first two rows show the noise. The check's cost and the gains of the last two rows are all within that, and those two were not shipped.
No run carried more than 260 MB in its first second, and one carried 1,285 MB in its second, so a short fetch loses most to its slow beginning. Its cause was not looked for.

## Wrong guesses

- We expected the trees among sites to be the hard part. Nearly all the loss was at the origin. Ranges that share a narrow link all end late and together, which inflated the measured rate, and so the next window.
  One stripe then had 3 s in flight, and every site below it starved for that long.
- A different site at the top of each stripe looked better by one hop. Two of the four took all of the narrow origin, and the other two got nothing for 4 s.
- The search for slow machines blamed some for a pace that other sites had set, and each new reader cost its site seconds. A machine that keeps up with what enters is no longer judged.
- A holder that feeds other sites looks slow to its own, which then took 0.34 of a copy from the origin. In a site, any holder now beats the origin, and that site took none.
  Another holder's site still took 0.02 to 0.03 in both runs. We have not found why.
- A peer that waited for a chunk list named its first stripe's path, so machines saw loops that were none, and left their sources. It showed only once the first bytes took seconds to come.
- Rates cannot always be learnt in one burst. In the fluid model, a site of 8.8 MB/s that got only slow feeders stayed at 3.1. So a leader remembers its site's best rate, and `wan_bytes_per_s` can give it.
- We tried to learn that rate from `starved`, by crediting a site with its best feed's rate over the share of the time in which the feeder had something to send. In the fluid model the worst of 8 sites then took at most 1.5 floors
  instead of 3.0 over 100 seeds, and the worst of 30 took 1.4 instead of 3.4 over 10. Live, on `sites-burst` with 24 machines and no rates, it lost all three pairs of runs on a busy host: 3.6, 2.6 and 2.4 floors against 3.3, 2.1 and 2.3,
  with 1.2 to 1.6 copies from the origin against 1.2. Real feeds report a share near 0 or near 1, and a site whose link was nearly full showed 0.6 to 0.96 too. So it was dropped. A short trial of one stripe from the origin is untried.
  The lab sets that key, so **no live figure here is without it.**

## Beside the rivals

| `sites-burst`, seed 1 | Floors | Origin's copies | Into a site |
|---|---|---|---|
| Weightline | 1.09 to 1.21 | 1.10 | 1.00 to 1.02 |
| Each site for itself | 1.84 to 3.74 | 8.11 | 1.00 to 1.04 |
| libtorrent on every machine | 2.45 to 4.69 | 1.59 | 1.18 to 2.41 |

libtorrent has the settings that suited a burst in one cluster, and was not tuned for these links. It keeps one connection between two nodes, so one node for each site could not fill a link.
With 40 sites it had not finished when its run was stopped after 130 s, set-up included.

## What is left

- **Full disks.** In sites of two to five machines nearly every victim is in custody, and fetches began up to 10 s late. Two runs took 1.25 to 1.65 and 1.19 to 2.13 floors.
  Between them, sites stopped offering machines that have yet to make room. That helped the largest site (1.46 to 1.19), and the fastest did worse (1.65 to 2.13), which we did not trace.
- **BF16.** The origin sends plain bytes, so no site ends before the first has taken a plain copy. The slow half took 0.78 to 0.82 floors, and the fastest 1.16.
  Letting several sites each read a part would help, if they could be kept from starving each other.
- **Sites with no gateway** give nothing back. With two of eight, the origin sent 2.2 copies, and all took at most 1.21 floors. Guests that no trusted site fetches beside each cost a copy too.
- **Real rates.** On loopback one machine reached 0.6 to 0.8 GB/s through a gateway, with both ends in one process. The connections' bytes pass through Python threads, which would have to become native for more.
  Over real TCP at 340 ms it got 33 to 41 MB/s, where one bare connection got 8 and 32 of them got 68, which is all that the emulated path carries.
- In one of two runs with 40 sites and seed 5, four sites ended 5 s after the rest. Its logs were not kept, and the second run did not show it.
