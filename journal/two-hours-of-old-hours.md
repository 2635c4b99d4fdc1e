# Two hours with old hours

## The question

[Shipping](shipping-old-hours.md) has one replica rewrite an old hour, and the others take and verify its files. It had run only with hours of a minute or less, where many offers were refused. The target is 1 x, or what the disk takes, held for two hours on 2.7 cores for each 1 x.

## The run

This is one run of e818a358. Three nodes of 5g **shared three cores** of an EPYC of family 25, whose other cores and whose disk were busy with tests throughout. The disk had room for 0.5 x.

    gridfold bench --cores 28-30,28-30,28-30 --load-cores 31 --memory 5g --set recent=20m --scale 0.5 \
      --preload 40m --retention 50m --duration 2h --past 0.01 --past-by 28m --check 40 --timeline 60s

An hour was thus 20 minutes long, with about 20 million rows in a tile. One query in a hundred ended up to 28 minutes ago.

| | measured | the target, or the limit |
| --- | --- | --- |
| tiles' hours rewritten; taken; refused; overdue | 63; 120; none; none | one to two |
| a row's three copies, without the fetching | **585 ns** | 1,260 in 0.5.1, by a study; about 400 for one rewrite alone |
| cores for that, over the two hours | 0.125, or 0.25 for each 1 x | |
| minutes held | **108 of 120.** Nothing was refused or missed | all |
| a query: p50, p99, p99.9; an acknowledgement's p99, in ms | 2.7, 43, 125; 105 | |
| cores in all | **2.2, or 4.4 for each 1 x** | 2.7 |
| a copy on disk | 12.8 bytes; 13.2 with the buffer and the logs | 12 |
| memory outside the page cache | level at 4,740 MiB of 5,120 | |
| answers checked | 156, all exact | |

| minutes | how many | cores | for old hours | the median p99, ms | with a p99 over 50 |
| --- | --- | --- | --- | --- | --- |
| with rewriting | 26 | 2.7 | 0.58 | 37 | 4 |
| without | 95 | 2.1 | 0 | 25 | 11 |

**Each hour is rewritten once, and that is not what spoils minutes:** 15% of those with rewriting were over the limit, and 12% of the others. The two worst stretches had a p99 of 191 and 524 ms, and were not traced.

**The cores' target is missed, and this run cannot say by how much.** With no rewriting, half the load took 2.1 cores here, where the whole takes 2.4 on [a quiet machine](figures-of-0.6.0.md). Rounds, beats and sockets do not halve with the load, and busy neighbours make each row dearer.
By arithmetic, 2.4 and the 0.25 would just meet it.

The untimed first half minute was bad. The preload had ended with merging 60 s behind and the three cores full, so half of the first queries were refused.
