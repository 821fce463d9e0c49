"""A client of the API that serves stock routers, Prometheus and scaling rules."""
