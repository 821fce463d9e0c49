# Passes for tokens that the catalog has no record of

**Problem.** Two tests found tokens that reached too far. A site made with `--same-origin-as` had the lender's admin token,
only so that it could publish. And a token that a restore had lost kept its pass for up to two days.

**How a further site publishes.**

| Option | Outcome |
|---|---|
| The operator adds the site's admin token to the origin's file | A new step, without which the first publish fails |
| `cluster.json` gets the origin's write token as `origin_token` | People make a team's file by copying that one and changing `token`, as our own tests do. Each team would get the write token |
| The admin token begins with `wl_`, so that clients ask for a pass | Chosen. Clients of 0.7.0 do so too |

**How a pass ends with no record.** The third option needs this as well, once the token is taken out of `tokens.toml`.

| Option | Outcome |
|---|---|
| Short passes | A client keeps one pass for a whole upload, which can take hours |
| A pass names its generation, and a restore ends all earlier ones | It breaks valid publishers' uploads, and an origin of 0.7.0 cannot parse it |
| Note each holder at the origin, and revoke those that are unknown | A lost token can come back from another site or a later backup, and would stay locked out |
| The same, but only suspend it until the token is known again | Chosen. A site first asks the others for a named token |

Only the chosen options were built, and their cost was not measured. It is one round trip to the origin for each publish with
a pass, and one listing a minute by each controller.
