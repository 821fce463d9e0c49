# What a report costs

On 2,000 real agents, every controller spent its whole core on the reports of a `verify`. A report should cost what it changes, and no agent should be able to queue more than a controller can handle between two heartbeats.

Four real agents were recorded first. A warm start and its stop take nine reports, and the leader acts on three: the pin, the ready server and its exit. A `verify` takes one or two for each copy.
