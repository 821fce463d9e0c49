# DNS answers came from another address than the one asked

**Found by** an independent test of stock programs, by a model.

**How it showed.** With `--dns 0.0.0.0`, HAProxy asked at the host's second address and got no server.

**Cause.** The kernel chose the reply's source by its routes.

**Fix.** The reply carries the packet information of its query.

**Test.** `test_an_answer_comes_from_the_address_that_was_asked` in `tests/contract/bridge/test_discovery.py`.

**Scripts.** `dns_answers_from_another_address`
