# The client dropped the path of a controller's URL

**Found by** a model that put release 0.8.0 behind the faults of real buckets and networks.

**How it showed.** Behind a gateway that served the API under `/weightline/`, calls and their token went to the gateway's root.

**Cause.** The client, and an agent's enrolment, kept only the host and the port.

**Fix.** Both put the path before each call's. The client refuses a URL with a user, a query or a fragment, which it dropped too.

**Test.** `test_a_call_goes_under_the_path_of_the_url` in `tests/contract/client/test_failover.py`.

**Cost.** A cluster file whose URLs have a stray path worked before, and must lose it.

**Scripts.** `path_of_the_api_url_is_dropped`.
