"""One place to ask: calls that another site answers, lists of all sites, and starts that run anywhere."""
