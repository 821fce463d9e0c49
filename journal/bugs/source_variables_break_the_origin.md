# The variables for a source also applied to the origin

**Found by.** A model that tested the sources of `publish`.

**How it showed.** With `AWS_SKIP_SIGNATURE=true` for a public source, an S3 origin got unsigned requests. With `AWS_ENDPOINT_URL_S3`, its requests went to the source's server.

**Cause.** obstore adds every variable to the options, and these two outdo an endpoint and keys.

**Fix.** Options with keys turn signing on, and take no session token of another key. An endpoint in the options outdoes both variables for one.

**Test.** The last test of `tests/publish`.

**Cost.** None. An origin whose options have no endpoint or keys still takes them from the variables, as the manual says.

**Scripts.** `source_variables_break_the_origin`.
