# Following a start elsewhere

A start of `anywhere` has two records, and promises 3.2 and 3.7 treat it as one start. Tests with sites 200 ms apart showed reads going back in 20 of 20 tries, and `placed` missing from 8 of 8 streams.

| Problem | Option | Verdict |
|---|---|---|
| Reads go back | Forward the read | The next read, or an event, can still come from the older record |
| | Have the running site show nothing until the asker has it | A cut would then freeze that site's own answers |
| | **Ask, commit what is later, and answer from the record** | Chosen. It commits only a new state, attempt or place, so polling writes nothing |
| States are skipped | Send every change in order | The log is lost with a cut or a leader, and 0.7.0 keeps none |
| | **Take one state a commit, going by the view's times** | Chosen. It needs nothing of the other site |
| A stop during a cut | Stay `queued`, or answer 503 | True, but programs that follow 0.7.0 stop and start anew, and expect `stopping` |
| | **Show `stopping`, and keep the place** | Chosen. The site that is cut off still shows `running` to its own callers, which nothing can prevent |
| A burst takes the offered GPUs | Ask every site for every request | A warm start at home would wait a round trip |
| | Refuse the command, and ask again | The placer may take some replicas and turn down the rest, and that cannot be undone |
| | **Keep the rest as declined by this site** | Chosen. The step that moves a refused replica then asks all sites |

Stopping the servers of lost starts when their site joins again was rejected: a takeover ends in a removal and a join, and must stop nothing unasked.
