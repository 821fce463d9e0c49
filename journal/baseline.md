# The baseline

`a256489c4535317725ea675ea10a8e790be605fa` is the first commit on which the main job was shown to work end to end.
Speed work up to release 0.3.0 was measured against it. That of 0.4.0 was measured against `2a279bf`, which is release 0.3.0.

| Check | Result at the time |
|---|---|
| `make demo` from a fresh clone; `weightline demo` from a wheel and from a local git URL | Works |
| Standard burst, 300 of 330 machines | 300 ready, p99 26.4 s = 1.23x floor, origin 1.00 copies, no violation. Fetch 24.2 s, server start 1.5 s |
| 16 replicas of 2 GB | 16 ready, p99 19.2 s = 1.20x floor, origin 1.00 copies. Fetch 17.4 s, server start 1.6 s |
| Disks 90% full under constant eviction | No wrong byte, no disk over its cap (`tests/system/e2e`) |
| Leading controller killed in mid-burst | Every acknowledged start present, burst completes (`tests/system/e2e`) |
| A real Hugging Face snapshot on three machines | Every SHA-256 intact (`tests/system/e2e`) |

Each figure is one run on a 32-core machine that was busy with other work. The standard burst was run a few commits earlier (`e39d5e7`).
