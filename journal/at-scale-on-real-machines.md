# A thousand replicas and a hundred sites, on separate machines

## The questions

One host of 32 cores cannot time either case. A thousand agents need about 29 of its cores, and took 2.0 floors there where the simulator gives 1.03.
Thirty-two sites filled 12 cores, so a hundred would need 40. The simulator has no TCP, no queues and no processor. So only more machines can answer these:

1. Do 1,000 replicas in one site start within 1.12 floors at p99 on full disks, and within 1.2 if 5% of the machines and the leader die halfway? What does libtorrent take?
2. Does the worst of 100 sites finish within 1.3 floors, from an origin that is twice as fast as one site's link? Do the others stay within 1.35 if a site that feeds them dies?
   What do libtorrent and each site pulling for itself take?

## The smallest fleet that answers them

[Earlier runs](real-machines.md) gave each agent a virtual machine and 100 Mbit/s, which took a thousand cores. Now several nodes share a host, each in a network namespace behind its own
link, which the kernel caps, and the links and the model are scaled down together. Those runs put an agent and its share of the tunnels between the hosts at about 0.15 of a core for 20 Mbit/s.
A slower link would be no model of a real one, since the agent's least windows would fill its queue.
So three agents go to a core, which should leave it over half idle: 180 hosts of two cores for 1,080 agents, and four more for the controllers and the origin.
A site with its controller, its catalog and two or three machines should need under one core at 32 Mbit/s, so the second fleet has a host of two cores for each site, and one for the origin.
