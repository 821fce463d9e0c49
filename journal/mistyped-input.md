# Input that is wrong but valid

Each of these was accepted in silence. The question each time was whether a refusal would stop a program that is right.

| Input | Refuse always | Only warn | Shipped |
|---|---|---|---|
| An `--exclude` that matches nothing | One list of patterns serves many models, as in our own examples | The file is published for good before anyone reads the warning | Refuse if it nearly matches a file that would be published, and else warn. The same for `--include` |
| A `--disk` beyond the file system | An upgraded agent would not start, and its machine would be declared dead | The scheduler goes on booking room that is not there | Lower the cap, and warn |
| A list filter that names nothing | Programs poll for a version before it is published, and for a machine after it is forgotten | | 200, with a `notice` that the client logs |
| `--link 100G` | | Bits and bytes differ eightfold | Refuse, on the commands for real clusters |

"Nearly" is one wrong, missing, extra or swapped letter, another case, or another tool's syntax. We chose that over a similarity score, by which
`tf_model.h5` is close to `model.h5`. Digits do not count, since they tell shards and precisions apart, and neither do words of under four letters (seven before a `*`).
Nor do a few formats and precisions: `--exclude '*.jsonl'` was refused for every model, as a slip for `config.json`.
A slip of two letters still only gets the warning.

The join token of 0.1.0 still never expires. It is in fleets' images, and ending it at an upgrade would stop new machines from joining with nobody having
asked for that. Controllers now log each use, so an operator can see when it is safe to withdraw.

At first the lowered cap stayed until the next restart. The fault suite (seed 408, `--overlaps`) then restarted an agent while its file system was squeezed,
and the machine went on with a quarter of its disk. Pools that are shared do the same, so the cap now rises again.
