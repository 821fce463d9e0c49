# A start was `stopped` while its prestarted process lived

**Found by.** An independent test of servers' lives, by a model.

**How it showed.** The process hung in the kernel. The next start was placed on its GPU, and failed there after a minute.

**Cause.** The agent reported the start as ended before it killed the process, which no report named.

**Fix.** An ending prestarted process is reported as `stopping` on its GPUs, with its trouble, even once its start has left the orders. So a placed start stays `stopping`, and nothing is placed on those GPUs.

**Test.** `test_a_prestarted_process_is_reported_on_its_gpus_until_it_has_gone`.

**Cost.** None.
