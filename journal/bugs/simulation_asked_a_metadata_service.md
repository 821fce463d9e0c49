# A simulation asked the cloud's metadata address

**Found by** a model that read the simulation of promotions while making it repeat.

**How it showed.** No test failed. After a promotion, a simulated purge built a real S3 client with no keys to abort old uploads, and such a client asks the metadata address for some. Every run of that simulation since it was written could do so.

**Fix.** The simulation no longer builds that client. For the whole kind, importing `tests.support` points the metadata settings of the AWS, Google and Azure clients at a closed port on loopback.

**Test.** `tests/unit/test_no_metadata_service.py`. With a listener on that port, in a network namespace with no way out, the contract tests of publishing and of the origin asked for nothing.
