# A run of two hours

One run of 12879983 asked whether retention and the rewriting of old hours harm the queries. Three nodes of 3g shared three cores of a busy machine, with ample page cache.

    bin/gridfold bench --scale 0.25 --memory 3g --retention 100m --duration 125m --seed 830001

Of 125 minutes, 123 were held. The worst had a query p99 of 51 ms and an acknowledgement p99 of 204. Over the whole run they were 21 and 38. Nothing was refused, and all 976 checked answers were exact.

- Rewriting an hour took 1.4 more cores for under four minutes, with p99 at most 31 ms.
- The folders stopped growing at 27,000 MiB. That is **14 bytes a copy,** for a target of 10. Large nodes take 9; the cause was not sought.
- The untimed first 30 s missed 3,280 queries.
