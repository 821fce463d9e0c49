# A gateway's page was saved as `config.json`, and a folder marker emptied a file

**Found by.** A model that compared the product with others' specifications.

**How it showed.** A hub's small file was saved as the beginning of a maintenance page. In a bucket with both `vocab` and
`vocab/`, the file was saved empty.

**Cause.** Only LFS files were compared with a hash, and a reply of unknown size was cut to fit. obstore strips a marker's slash,
so the marker replaced the object in the listing.

**Fix.** Files that Git holds are compared with their Git id before their last piece is passed on. A reply with more bytes than
the file is refused. An object with bytes wins over a marker.

**Test.** `tests/publish`: the tests of the Git id and of the marker.

**Cost.** A SHA-1 of each small file.

**Scripts.** `hub_small_files_are_unchecked`, `folder_marker_empties_a_file`.
