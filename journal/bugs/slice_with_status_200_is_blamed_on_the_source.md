# A slice with the status 200 was blamed on a changed file

**Found by.** A model that read public reports.

**How it showed.** After a broken connection the publish failed, and said falsely that the file had changed.

**Cause.** `Content-Range` was ignored on a 200, so the slice's length was taken for a new size.

**Fix.** The header is believed on a 200 too, unless the body's length contradicts it.

**Test.** `tests/contract/publish/test_web.py`, `test_a_range_with_the_status_200_resumes_a_read`.

**Cost.** None.

**Scripts.** `slice_with_status_200_is_blamed_on_the_source`.
