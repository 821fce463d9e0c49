# Drains with a deadline

**The problem.** In a trial with two of four replicas on machines with 30 s of notice, both were still in the endpoints at power-off and 40 requests failed.
A drain began one replacement at a time, waited for it however long it took, and needed an admin token.

| Question | Chosen | Not built, and why |
|---|---|---|
| Who keeps the time | Both the scheduler and the agent, from one set of times. The scheduler acts 0.75 s sooner, so the agent's steps normally find nothing to do | The scheduler alone cannot reach a machine that is cut off. The agent alone cannot take a replica out of the endpoints |
| The scheduler's clock | The sooner of the agreed time of day and its working time | Working time alone, which times everything else, stands still in an outage, and the cloud does not. The time of day alone can be set back |
| The agent's clock | Seconds left travel in each message, and it keeps the earliest result on its monotonic clock | A time of day would compare two hosts' clocks |
| How `leave` reaches the catalog | A file beside the agent's key, which the agent announces until the catalog shows its id | A call with the machine's certificate would work with no agent, but be lost in a cut. A socket would lose it in a restart |
| When an unreplaced replica stops | As late as leaves its drain, 2 s for a change of leader, and a quarter of the notice to exit | Stopping at once would give up 81 of 120 s of service |
| The time to exit | A share of the notice | A runtime's `stop_grace` is at least 10 s, and a group needs two of them, which would leave no service in a notice of 30 s |

**Measured.** With scripted agents, a notice to 500 of 2,000 machines booked all 500 replacements in its own commit, in 0.11 s of CPU, with a `max_surge` of 1.
A sweep of the 500 deadlines takes 1.6 ms. Each is one run.

**What failed.** An agent that killed a server and then restarted no longer knew why it had gone, so the start ended as `failed`. The fault test found that.
An agent past its deadline now puts such ends down to the deadline. The deadline's time also had to be left out of a request's digest, or a repeat under the same key would conflict.
In one simulated run an agent's deadline was 3 s late. The first guess was delayed orders, but repeating them at each heartbeat changed nothing, and was taken out.
The agent had swapped its own exact notice for the catalog's copy, which had passed through two controllers' clocks. It now keeps the earlier.
A sole copy stayed in custody to the end, since only `drain --wait` had the origin read. The leader now makes that check by itself until the deadline.

**Left open.** A deadline given through the API counts from when a controller takes the call, so a client's retries during an outage add to it. Its agent's own steps are late by any delay of the orders, until later ones come, and by the difference between two controllers' clocks. With no agent running, nothing signals the servers.
