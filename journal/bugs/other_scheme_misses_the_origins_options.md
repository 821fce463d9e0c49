# A source in the origin's bucket got none of its options under another scheme

**Found by** a model that tested the product as a user, by reading.

**How it showed.** In a unit test, `s3a://b/m` was opened without the endpoint of the origin `s3://b`, so it would have been looked for at Amazon.

**Cause.** The two URLs were compared with their schemes.

**Fix.** The service and the bucket's name are compared. An `abfss://CONTAINER@ACCOUNT...` URL names its own account, and still takes the variables alone.

**Test.** The last test of `tests/publish`.

**Cost.** None.

**Scripts.** None.
