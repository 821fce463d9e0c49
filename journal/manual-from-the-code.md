# Keeping the reference and the runbooks true

The reference and the runbooks were written by hand, and nothing compared them with the code. The pages named fewer than half of the
107 causes that a reason can have. The tests of the runbooks repeated their steps in Python, so a page could be wrong while its test passed, as
[happened](bugs/manual_overwrites_the_origins_settings.md).

## The reference

`tools/reference` makes seven pages in 6 s, and a test fails while one is stale.

| Page | Source | What lost, and why |
|---|---|---|
| Commands | cyclopts' argument lists | The text of `--help` depends on the terminal's width |
| HTTP API | The OpenAPI document, and the string below each field | `Meta(description=...)` on each field would also serve the meanings to clients, but buries the types |
| Metrics | The collectors, run on an empty stand-in for a cluster | A real scrape needs a cluster, and shows no labels for a metric without samples |
| Limits | A chosen list of constants | Most of the `MAX_` constants are tuning that no user meets |
| Causes | The syntax tree, checked against a file of meanings | An enumeration would be exact, but touches every module that makes a reason |

Only the last was tried in two ways. Taking every value of a variable or parameter called `cause` gave four false ones, such as `strerror`, and missed the
two that placement rules carry. Following `cause` only inside functions that make a reason mended both. It is still a search, and a cause that reaches a
reason by a new path would be missed. An enumeration remains the right design.

## The runbooks

The tests read each `console` block, type its commands into bash, and match the output as doctest does. Each host is a folder and a loopback address.
A stand-in for `systemctl` runs the shipped unit's `ExecStart` and waits for `READY=1`. A command that only looks is repeated until it matches, so nothing waits on time.

With a cluster for each disaster, the tests took about 350 s in all. Chaining the disasters on two clusters, and a drain of 1 s in the tutorial, left about 260 s,
or 110 s on three workers. The host was busy during both runs.

The tutorial used to need PyTorch from its first step. It now uses the built-in runtime, and serves real tokens in an optional step that the test takes only where
`transformers` is installed. A stand-in that answers "Paris" would have tested nothing.
