# The origin among many sites

## The problem

[Three tries with a hundred sites](at-scale-on-real-machines.md#a-hundred-sites) overloaded `weightline origin`, and nobody knew what an idle fleet was downloading.
A log of each request inside the origin showed it with ten sites on one host: [every site read every site's list](bugs/every_site_read_every_sites_list.md).

## Options

| Option | Outcome |
|---|---|
| Keep the lists that a failed try has read, and read one of each pair | Tries would make progress, but a fleet of 100 would still download 660 MB, and far more once its lists hold years of retirements |
| Put a checksum of the rulings into each list's key | It needs no call, but a list and its supplement have different checksums, and each write would hash all rulings |
| **Ask the sites that answer, and read only the others' lists** | Chosen. The calls compare checksums that the sites keep anyway. A site that is cut off still reads all lists, as in 0.8.0 |
| Let only a few listings run at the origin, of any length | One of 1,000 keys took up to 9 s on a busy host, and every short one would have waited behind it |
| **Let only two listings run beyond their first 64 keys, and drop one whose caller has left** | Chosen. Short requests never wait for long ones, and a backlog ends with its callers |
| Only the site in charge copies suspended tokens to a mirror | It may be the one site that cannot reach the mirror |
| **That site does, and the others take turns** | Chosen. It was five of an idle site's eleven requests in each 5 s, and over half of its bytes |

## The question for separate machines

With 100 sites on one host the origin now stays prompt, but their 400 processes starve each other, at a load of 155 on 32 cores. So only separate machines can show whether a burst among 100 sites with full disks finishes,
in how many floors, and what the death of a feeding site costs the others. The smallest fleet for that is the earlier one: a host of two cores for each site, and one for the origin.
