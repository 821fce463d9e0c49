# The own origin's listing could show neither an object nor its replacement

**Found by.** A model that read the changes of 0.9.0. No release had it.

**How it showed.** A site's list of lasting facts and its beacon are replaced by writing a later key and deleting the earlier
one. Readers count on a listing to show one of the two, or a purge would miss an absent site's rulings, rules or restore. With
one thread that replaced a key and four that listed, 429 of 37,659 listings showed neither. With 0.8.0, none of 38,987 did.

**Cause.** A listing had begun to take 64 keys from the index at a time. It skipped one that had been deleted since, and the
replacement was not among the 64.

**Fix.** After a key that has gone, it reads the index again from there.

**Test.** `test_a_listing_shows_an_object_or_the_one_that_has_replaced_it_meanwhile`.
