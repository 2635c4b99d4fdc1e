# Incremental backups

## The problem

In a traffic service's trial of 0.4.1, a backup was always full, which projected to 83 hours for 30 days. Daily exports missed a late reading, and a restore could choose no dataset or period.
[The files now record their cuts](cuts-in-files.md), so a scan can give what is new.

## What a part is

| option | verdict |
| --- | --- |
| Some tiles | This was the plan, and it loses readings. A failed run's finished part is topped up from a later cut than the others start at. If a hand-over moves rows into its tiles meanwhile, no part has them |
| A range of hashes | Every part reads everything |
| A twelfth of each hour | Balances a short history, but makes twelve times the objects |
| **Every nth hour** | Chosen. It follows from the reading alone. One hour of data keeps one part busy, so a part reads four tiles at once |

## Other choices

- **Numbered keys.** Every object's key has its backup's number, so cleaning up needs neither a lock nor a clock to spare a run that is under way.
- **Pieces of 5 MiB.** Gathering whole objects in memory would stall the stream for each upload, and a node drops a reader that stalls for a minute.
- **A checksum in each frame, over its key and offset.** With one for the whole object, a restore must hold 256 MiB or store rows before it knows that they are sound.
- **`--keep` never goes below the retention,** and ages readings by the cluster's horizon as well as the clock. So a wrong clock deletes nothing, and lengthening it needs no full backup.
- **A restore writes CSV,** as any client does. It gets the limits, the tags' names and the retries for nothing.

## Costs

These are CPU times on a busy machine, with node, command and SeaweedFS 4.18 on the same three cores. One node of 5g held 26 million readings of 200,000 cars, from `feed --scale 0.1 --preload 10m`.
Each figure is one run, and the command's includes its JVM's start.

| run | node, µs a reading | command | readings a second |
| --- | --- | --- | --- |
| backup to S3, the node's first | 0.53 | 0.66 | 2.3 million |
| backup to S3, again | 0.37 | 0.56 | 2.9 million |
| backup to a folder | 0.38 | 0.48 | 3.6 million |
| restore into a new node | 3.4 | 0.97 | 0.69 million |
| restore again, under another name | 2.7 | 0.93 | 0.82 million |
| the feed that first stored them | 2.8 | | |

A backup reads one replica, so 3 million a second take about 1.1 cores of the nodes. A restore writes three. If each costs as much as here, twelve cores give about 1.5 million a second, half of the aim.
That cost is the store's, as the feed's shows. Neither rate has been measured on three machines, or beside queries.

An object takes 14.2 bytes a reading, where the trial's gzip took 12.3 of other data. Each frame repeats its sensors' ids.
Three cold nodes on those cores, with a million cars in few tiles, took 6.5, 2.7 and 1.8 µs in three backups of 9.3 million. About a third of the last was reading ids, of which a slab's scan keeps only 4,096.

One sensor's 130 readings of the 26 million took 0.4 s, or 15 ns a row, since its id was in every file. Files without it cost only their ids.
If a twelfth of a day's 35 billion rows lie in such files, that projects to 43 s of CPU, or 11 s with four tiles at once. The aim is 10 s.

## Under faults

Three nodes of 1g took a feed with one reading in twenty up to five hours late. The first backup was killed, and the second topped up five of its six parts. One node was killed about as that ended, and three more backups followed.
A restore into one node gave the same 2,847,000 rows as the source's export. It had read 2,853,128, so 0.2% were repeats. A limit on the size of files, standing in for a full disk, gave exit status 1 and no manifest.

## What an independent test found

- `--full` dropped the older objects of every hour after the horizon. Once a horizon has fallen, the cluster lacks some of those hours, so that deleted the archive. It now gives up only damaged objects.
- A retention that was shortened and lifted between two backups left the dropped readings in the newer one. A part's stream now lists the fallen horizons.
- A cluster on older folders uses its cuts' numbers again, so a backup missed the readings below its last cut. A manifest now names the process that wrote that cut, and any other makes the next backup full.
  That was not enough: the old series still counted as the cluster's own, so a dataset newer than the folders was dropped as deleted, and old objects took the new tags. They are now kept as an older cluster's.
- That held only against the last backup. With another cluster's between, or after a restore that older folders undid, a dataset still counted as deleted. Each series and each note of a restore now has its own cut and writer, and the renaming of forked series is gone. A moment more than 500 leaders ago counts as lost, which keeps too much and never too little.
- A restored cluster's dataset inherited the older readings by its name, even if it was deleted and made again before that cluster's first backup. A restore now notes its datasets' ids in the repository. The ledger could have held that, at the price of a new stored field.
