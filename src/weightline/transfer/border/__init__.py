"""Chunks between sites. Any machine may dial out, and only a gateway takes connections from outside.

`bond.py` spreads one stream over many connections, beneath TLS, so the rest of `transfer` sees an ordinary
peer. `gateway.py` admits a visitor for as long as a controller says so, and `relaying.py` passes on what the
gateway does not have itself.
"""
