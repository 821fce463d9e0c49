# A site's only controller that is down during a promotion stays closed

**Found by** the independent record of clients' calls, by a model. It is open.

**How it showed.** The origin was gone, and a site's only controller restarted before it had heard that the mirror was promoted. It answered 503 until its configuration named the new origin. No purge in the fleet deleted a file meanwhile.

**Cause.** A sole controller asks the origin whether its cluster has grown before it opens. It looks for promotions only once it is open.

**Why it is not fixed.** It could follow the mark in the mirror before it opens. But the lists of controllers are not mirrored, and a leader writes its own to the new origin only after the promotion. Until then, an old copy of a folder from before its cluster grew would find no list and open an old catalog. A safe fix must first mirror those lists. The runbook has the step that reopens the site.
