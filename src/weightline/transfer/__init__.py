"""Moving verified chunks between machines. `service.Transfers` is the only entry.

A `Fetch` runs one `StripeFetcher` thread for each stripe. Its `StripeMachine` decides, with no clock or I/O,
what to ask of which source. Native threads (`intake`) receive, check and write the chunks, and its `Mover`
counts them. `upload` and `outlet` are the other end. Between them lie `wire` (messages), `stream` (frames)
and `tls` (the handshake and the keys).
"""
