# A sole controller took writes on a folder from before its cluster grew

**Found by** a model that read the code. It was a known issue of 0.8.0.

**How it showed.** With the origin away, such a controller opened after 2 s, answered from its old catalog, and took writes that were set aside later.

**Cause.** The look at the origin was a courtesy, and so was the record of the growth, which followed the commit and could fail unseen.

**Fix.** A sole controller stays closed until the origin has answered or an operator accepts the loss. It gains or is replaced by another only after the origin has the new list.
A guest has no origin, so it cannot grow from one.

**Considered.** Machines as witnesses would have kept a cut-off site of one controller working after a power cut. But one that was off since before the growth would vouch for the old folder, and a majority of the old folder's machines may all have been replaced since.
A trusted site as a guest's witness needs the links between sites, which need an open catalog.

**Test.** Three in `tests/system/catalog/test_outdated_catalogs.py`.

**Cost.** Promise 11.6 is narrower for a site of one controller.
