# Revocations that last

## The problem

Independent tests undid an acknowledged revocation in four ways: by a fast clock, by a restore after the origin had been away, by a guest's restore, and by a token that a thief had made. A fifth showed the reverse,
where a joining cluster's old revocation ended the fleet's token.

## Which tokens a revocation ends

| Option | Why not |
|---|---|
| Only those that its site knows | A holder who rotates its token behind a cut keeps it |
| Those that were made earlier, by the clocks | This was 0.7.0. A clock that was 60 s ahead defeated it |
| One counter for each name | Two sides of a cut both count to one, so each takes the other's revocation for its own |
| **Those that were made without knowledge of it** | Chosen. A token lists the last revocation of its name by each cluster and generation, which is usually none or one |

Without clocks, a token that is made behind a cut cannot be told from one that was made before the revocation. So it ends in both cases. A site compares its facts with those that it reaches before it makes a token, so that
only a cut has this effect.

## When it is acknowledged

| Option | Why not |
|---|---|
| After 2 s at most | This was 0.7.0 |
| Refuse to revoke while the origin is away | A stolen token would go on working |
| Count another trusted site's record as enough | A restored site waits only for the origin, and may be cut off from that site |
| **Commit at once, and answer 503 until the origin has it** | Chosen |

A guest has no access to the origin, so any trusted site writes its list there. Keeping it in that site's catalog would have tied it to one site, and to that site's own restores.
While every trusted site runs 0.7.0, none can. The guest then acknowledges from its own disks, as 0.7.0 did, since its operator cannot upgrade another party's site.

`drain`, `declare-dead`, `warm --keep` and `site set` are not promised to outlast a restore, so they still wait for 2 s at most.

## After a theft

We first meant to record which token had made each named token, and to end those whose maker had left `tokens.toml`. That proves nothing, since a controller's folder has the keys to write any record into the catalog. It would also
have ended every program's token at a routine rotation. So the operator says that there was a theft, with `tokens --revoke-all`, after the old keys have been dropped.
