# The guide's nginx found no deployment with a dot in its name

**Found by** an independent test of stock programs, by a model.

**How it showed.** Requests for `llama-3.1` failed.

**Cause.** nginx takes a `service` with a dot for the whole prefix of the name.

**Fix.** The guide gives the whole prefix, `_chat._tcp`, which works for every name.

**Test.** `test_nginx_finds_a_deployment_whose_name_has_a_dot` in `tests/contract/bridge/test_large_deployments.py`.

**Scripts.** `nginx_finds_no_deployment_with_a_dot`
