# An agent that restarted without controllers let its disk fill

**Found by.** A model that tested Kubernetes.

**How it showed.** Other files filled a node's disk, and five unpinned copies stayed until a controller came back.

**Cause.** Before its first orders an agent evicted nothing, since it did not know which copies were kept.

**Fix.** An agent on a shared disk saves the list of kept copies beside its key. After 8 s without orders, the next one keeps
within its cap by that list, and spares every recorded pin. With no list it still evicts nothing.

**Tried and dropped.** Nothing else was tried.

**Test.** `tests/unit/policy/agent/test_alone.py`. It fails if the step that gives way without orders is taken out.
`test_the_store_gives_way_after_its_agent_has_restarted_without_controllers` shows the saving of the list too, on a real kubelet.

**Cost.** One small synced write when the list changes. A `warm --keep` that the agent never heard of does not protect its copy.

**Scripts.** `store_keeps_disk_full_without_controllers`.
