"""`publish --base`: `base` reads the earlier version, `matching` pairs its bytes with the new version's,
`coding` turns a file into records, and `making` joins all that to the upload."""
