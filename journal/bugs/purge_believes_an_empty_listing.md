# A gateway's page let `purge` delete other versions' data

**Found by.** Models that reviewed the list of bugs and followed its leads.

**How it showed.** A gateway answered the listings of `files/` or `holds/` with a page and the status 200. `purge` then deleted
the data of every version over a week old, or a file that a publish held.

**Cause.** obstore reads any markup as a last page with no keys, and the purge deleted whatever a listing did not name. A page in
the middle of a long listing cut it short in the same way, and a 404 for a hold made it count as empty.

**Fix.** `origin/listing.py` lists from just before a folder and goes on until a key beyond it appears, which proves in the same
reply that none was missed. A purge accepts no other end. A listed hold must arrive with its listed size, or be shown absent.
Bytes with no record are spared if a saved file of that size has no stored copy, since its record may be what was lost.

**Tried and dropped.** Listing a known key in a second request was rejected on paper: a gateway that fails one request, or one
prefix, passes it.

**Test.** `tests/contract/origin/test_false_listings.py` replaces each listing of a purge in turn, for one, four or all later requests.

**Cost.** Each of a purge's listings reads up to 1,000 keys more.

**Scripts.** `purge_believes_an_empty_listing`, `empty_holds_listing_lets_purge_delete`.
