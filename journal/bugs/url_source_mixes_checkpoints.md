# A source that changed during a publish was saved as a mix

**Found by.** Models that tested the clients and compared the product with others' specifications.

**How it showed.** A URL's file was overwritten during its one request, `cp -a` put a checkpoint with the same dates over a
folder, or a program wrote through a mapping. Each was saved as part old and part new.

**Cause.** The last look at a URL returned its first answer. A folder went by inode and modification time, which neither `cp -a`
nor a write to a dirty mapped page moves.

**Fix.** A URL is asked again after the last read. A folder's files also carry their time of change, and a read lease, dropped at
once, shows whether anyone has them open for writing. A file for which neither a digest nor a look can vouch is read twice, and
its chunks' hashes are compared.

**Tried and dropped.** Holding the leases throughout was rejected on paper, since it would stall a trainer's next write for 45 s.

**Test.** `tests/publish`: the tests of dates, mappings, paused writers and URLs.

**Cost.** A second read for a URL with no strong ETag, and for local files off ext4 and XFS, of another user, or changed in the
last 2 s. A signed URL must last until the end. A file that is open for writing needs `--allow-incomplete`.

**Scripts.** `url_source_mixes_checkpoints`, `folder_source_mixes_checkpoints`, `mapped_source_changes_unnoticed`.
