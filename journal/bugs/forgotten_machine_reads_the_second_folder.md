# A forgotten machine reads the origin's second folder after `mirror remove`

- **Found by:** an independent test of the operator's tools, by a model.
- **How it showed:** the origin refused its token, but gave it the weights under `/mirror`.
- **Cause:** revocations went only to the stores in use, and the origin serves that folder regardless.
- **Fix:** controllers tell the origin's second folder even when it is no mirror. A removed mirror on another host is [closed](removed_mirror_goes_on_serving.md).
- **Test:** `test_a_second_folder_that_is_no_mirror_any_more_refuses_it_too` in `tests/system/origin/test_machine_tokens.py`.
