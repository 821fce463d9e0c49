"""Bounds on what one request or cluster may hold, each well above real use."""

MAX_REQUEST_BYTES = 8 * 1024 * 1024
MAX_REPLICAS = 5_000
MAX_PLACES = 256
"""Of the sites and regions that a version names, and of its guests."""
MAX_FILES = 20_000
MAX_FILES_IN_PARTS = 100_000
"""Of one version. A file counts for each rank that needs it."""
MAX_QUEUED_STARTS = 100_000
MAX_QUEUED_A_MACHINE = 2_000
"""Of one team, on average. Orders are sent whole, so a longer queue would slow every other start there."""
MAX_MACHINE_START_BYTES = 24 * 1024 * 1024
"""Of one machine's live starts, which its orders and its reports each carry whole."""
MAX_SERVER_ATTACHMENTS = 1_000
MAX_MACHINE_ATTACHMENTS = 20_000
"""Its orders and its reports carry them all, beside its starts."""
MAX_SITE_ATTACHMENTS = 200_000
"""One that several replicas have counts for each."""
MAX_PAGE_ITEMS = 5_000
MAX_GPUS = 1_024
MAX_SPEC_BYTES = 2_048
"""Params and labels together. They are repeated in each replica's record."""
MAX_COMMIT_BYTES = 6 * 1024 * 1024
"""Of one etcd transaction. Some releases of etcd write a log record of 10 MiB and then cannot read it."""
