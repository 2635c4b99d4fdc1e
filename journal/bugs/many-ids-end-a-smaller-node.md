# Small nodes ran out of heap on a larger node's slab, at every start

**Found by** an independent test of the store.

**How it showed.** Two nodes of 512m copied a slab with three million ids from one of 8g. After one erasure both exited with `OutOfMemoryError`, again after each restart.

**Cause.** A slab is rewritten in pieces, but each piece made room for all of the file's ids: their table and text, and a `long` for each code. That is 30 bytes plus the id, and no account had it.

**Fix.** The table is sized by the piece's rows. `UsedCodes` keeps 1.5 bits for each of the file's codes, and the `long` is only for those in use. Two other steps hold an array for all of a file's codes: joining a slab's parts, and the digest by which an old hour is taken from a peer. Both are optional, so a node leaves them out past `StoreSettings.mostCodes`, which is 2 million at 512m. A digest in several passes was considered, but the node can rewrite the hour itself for about the same.

**Cost.** A piece of 1,000 rows from a file of 400,000 ids allocated 11 MB, and now under 1.6. Such a slab stays in parts on a small node. `SensorFilter` still takes about 1.5 bytes for each id, but only once seeking has cost more.

**Tests.** `ManySensorsTest`, seen to fail on 0.6.0, and `regressions/many-ids-end-a-smaller-node.py`. The two steps that are left out have no test at that size.
