# Checking answers exactly while writes are in doubt

## The problem

A write that got 503 or no reply may count from any later cut, or never. Even an acknowledged write
may count before its cut, because the node may have sent it twice. A checker that only bounds each
answer between "none of them" and "all of them" misses a torn request, a row counted twice and a write
that appears and vanishes, and it is blind exactly when faults are in force. The record also has to
carry five minutes at the full rate: 120 million readings and 600,000 answers.

## Options

| option | why not, or what it cost |
| --- | --- |
| Bounds on the count | Cheap, and blind as above. Not built. |
| Values that encode which requests are present | A value has 60 bits, and a small box sees few of a request's rows. Not built. |
| A search for the set of whole batches that gives the answer | Exact, but exponential, and a stall leaves thousands of batches in doubt. |
| That search, after beacons have settled nearly all batches | Chosen. |

Each batch has one beacon row on a reserved point. Exports of that point, eight a second, list the
batches at their cuts, and the read-back settles those that never arrived. The search then only sees
batches that arrived between two such exports.

Runs on loopback left 0 to 14 of 10,000 to 18,000 answers undecided, and a run at the full rate 83 of
616,061. The weak case is a cluster
so overloaded that the beacon exports fail too: one such run left 63 of 2,649 undecided, and failed
for proving too little.

## The oracle's speed

On a synthetic record of 120 million readings and 600,000 answers:

| oracle | CPU time |
| --- | --- |
| a tree for each million rows, walked for every window (2428019) | 32 minutes |
| probes sorted by box, one walk for each box that wholly spans a tree's time (c36bf1b) | 13 minutes |

Over a third of the rest was building trees out of lists of objects, so they are now partitioned in
place in one array of longs. A real record of that size is then checked in about a minute on eight
cores.

## A wrong guess

Backups were to be parsed by the checker. They are binary, and a second parser would have been a copy
of the first. Restoring one into a new cluster tests what an operator needs, and found a bug that
parsing would not have.
