"""The links between a lab's sites, and from each to the origin: capped, delayed and counted, without root.

A node asks its `Network` which address to dial. For anything outside its site it gets a port of its site's
*carrier* (`carrier.py`), a process that passes the connection on at the link's pace (`links.py`). So any
protocol and any library is shaped alike. `calls.py` has what nodes and the lab ask of a carrier.
"""
