# `status` advised `accept-loss` while the catalog was open

**Found by** a model that cut links in one direction.

**How it showed.** A controller that did not hear the one whose etcd leads said that the catalog was waiting for it.

**Cause.** It knew of a leader only from that leader's own news.

**Fix.** Each replica also says whether its etcd member has a leader, and nobody speaks of waiting while one does. The rules for starting and stopping members are unchanged.

**Test.** `tests/contract/catalog/test_advice.py`.

**Cost.** None. A controller that hears nobody and is cut off from etcd too still gives the advice, and the command then refuses because the others answer.
