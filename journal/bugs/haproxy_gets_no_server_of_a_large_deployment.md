# HAProxy got no server of a deployment with over 180 replicas

**Found by** an independent test of the system's limits and one of stock programs, by a model.

**How it showed.** With the guide's settings HAProxy knew none of 300 replicas, and at most 50 of fewer.

**Cause.** The DNS library drops a whole set of records that does not fit, and HAProxy does not ask again over TCP. The guide's payload and template were too small as well.

**Fix.** `bridge/srv_answers.py` packs the records itself, with compressed names, and gives as many as fit. The guide has a payload of 65,535 bytes and 1,500 slots. A deployment too large for any one answer can be asked for in parts. The same test showed that nginx lost most of 1,250 replicas, since it asked for every address each second and overflowed the bridge's socket. Addresses now have a long TTL, which the guide no longer overrides, and the socket is emptied before queries are answered.

**Test.** `tests/contract/bridge/test_large_deployments.py` sends requests to each of 1,250 replicas through the real HAProxy, nginx and Traefik, and to 2,500 through HAProxy in three parts.

**Scripts.** `haproxy_gets_no_server_of_a_large_deployment`, `haproxy_loses_a_large_deployment`
