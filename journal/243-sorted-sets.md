# 243. Sorted sets

They were the test of the claim that a type needs only rows of the table, functions, and a `Family`. The claim failed in two places, and both are now part of the base.

## A scan cannot go by the score

`ZSCAN` must return each member that is there all along. With the score as the cursor, it misses one whose score falls meanwhile. And a set whose scores are all equal would be one step.

| Option, all argued | |
|---|---|
| The rank as the cursor | Any removal before it skips a member. |
| A second entry in the tree, by the name's hash | 35 more bytes for each member, and a second edit in each new `ZADD`, for a rare command |
| Read all members in each step, and keep a range of hashes | Quadratic, and impossible above the limit on reads |
| **A range of the group's own index of keys, as `SCAN` does** | Chosen. It costs writes nothing. |

A step looks at all the group's keys in its range, so it takes at most a 256th of them. Its width follows from the set's size alone, since the shape of the index differs between replicas.
The price is 256 steps or more for any large set. Up to 1,024 members therefore come in one.

## Keys around a count

A call named its keys by first, count and step. `ZUNIONSTORE dest 2 a b` has a word among them that is no key. A step of 0, which was invalid, now says so.

## Against Valkey

800 pipelines of 60 commands, transactions or scripts agreed with Valkey 9.1. Two differences came up on the way, and stay:

- With a negative offset in `LIMIT`, Valkey once returned a member. Verdict always returns none. The generator no longer draws one, and a test of `eval` has it.
- In `ZSCAN` of a large set, Valkey writes 1.5e-7 as `1.4999999999999999e-07`. Those scores are compared as numbers.

A score of -0 is 0, since a member keeps only its order. Unions take only sorted sets, until there are plain ones. Nothing blocks yet.

Reading the code again found work that nothing counted: a range can find names of a megabyte, and removing them hashes each. They are now charged by their length.
