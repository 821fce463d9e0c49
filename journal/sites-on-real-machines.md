# Sites on separate machines

## The question

On one host, the lab's links between sites are proxies in user space. They cap and delay, but they drop no packet, share a link
out evenly, and a "power cut" there keeps the page cache. So one host cannot show three things:

1. Does relaying among eight sites stay near each site's floor on separate kernels, with real TCP windows, full queues and loss?
2. If a site that feeds others is cut off in mid-burst, do the others finish nearly on time, and does it finish once the cut heals?
3. If a whole site loses power in mid-burst, or just after its servers became ready, and its unsynced writes are really gone,
   does its acknowledged deployment survive, and does every server still get the right bytes?

The smallest fleet that has trees among sites and inside them is eight sites of twelve machines and three controllers, and an origin.
`bench/real_machines/sites.py` is one host's part.
