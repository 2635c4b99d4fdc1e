# Stored names and feature levels

## The problem

Records were stored under their Java field names, and a reader skipped what it did not know. With
`CutLog.Touch.trimmed` renamed, the released folders still opened, and the field read as 0, so a lost first
tile would have started empty. The same leniency would let an older replica ignore a new filter during a rolling
upgrade, and return wrong totals.

## Names

| option | why not, or why |
| --- | --- |
| numbers for fields, as Protocol Buffers have | a second format beside the released one, for no gain in safety |
| only a test with golden bytes | it catches a rename, but then forbids it |
| **a `@JsonProperty` on each field, and a list of all of them** | the released bytes do not change, and Java names are free |

`StoredFormatTest` finds every record that `Stored.decode` reads, walks its fields, and compares their paths and
types with `stored-fields.txt`. Files refuse an unknown field. Messages still skip one, since two releases must talk.

## Where a node says what it understands

The first plan put the level in the node's record in the map. That fails in the very upgrade that it is for: a 0.3.1
leader drops the field when it registers a newer node, and a 0.3.1 follower drops it from its snapshots, so a later
leader would wait for ever for nodes that were long upgraded. The level travels in heartbeats instead, which are of
the present start and are never stored. A node that is silent holds the level down until it returns or is forgotten.

## Keeping an older node out afterwards

0.3.1 knows nothing of levels. As a leader it would write a header without one. Refusing it in the handshake would
leave its own folder open to it. But it does refuse a format version that it does not know, so a change of the map
at level 1 or above, and every snapshot of such a map, has version 2. It stops at the first that it applies, which is
before it can plan anything. From 0.4.0 on, a node compares the level itself, and says "upgrade this node".
