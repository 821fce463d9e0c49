# The guide's query scaled a deployment to zero under steady traffic

**Found by** an independent test of the edge, by a model.

**How it showed.** A real llama.cpp got a short request every 2 s. The query gave 0 throughout, and the count fell after the calm period.

**Cause.** It read only gauges, and no scrape fell within a request.

**Fix.** It gives 1 if the gauges give 0 while a counter has risen.

**Test.** Run once with real Prometheus and llama.cpp. No test in CI runs this query, since it has a window of a minute.
