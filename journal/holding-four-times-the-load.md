# Holding four times the load for half an hour

## The problem

[The last runs](where-the-time-goes.md) held 4 x only in calm minutes. Joins, a retention's trims and searches that reached the files spoilt the others, and nobody knew which searches those were.

## Questions for separate machines, written before the runs

One machine cannot give three nodes 16 GiB and 22 GB of disk each while other work goes on beside them. The smallest cluster is three servers, and eight cores of load.

- With 19 minutes stored under a retention, which bins are read from files, by whom, and why were they not in memory? What fills the page cache?
- With 19 minutes of 2.5 x stored, is the load held when one of three machines dies, and when it comes back?
- Is 4 x held for 30 minutes under a retention?
