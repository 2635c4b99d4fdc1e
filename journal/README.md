# The journal

Each entry gives a problem, the options with their numbers, and what failed. Figures are those of
their day; [the benchmarks](../docs/benchmarks.md) have the current ones.

| subject | entries |
| --- | --- |
| the ledger | [Consensus](consensus.md), [failing over](failing-over.md), [one retry rule](one-retry-rule.md), [every node follows the ledger](every-node-follows-the-ledger.md), [groups that are over](groups-that-are-over.md), [swapping a voter](swapping-a-voter.md), [any joint step](any-joint-step.md), [five voters](five-voters.md), [accepting a loss](accepting-a-loss.md), [running nodes that must not serve](running-nodes-that-must-not-serve.md), [growing from one node](growing-from-one.md), [a ledger of two](a-ledger-of-two.md), [joining the parts of the new ledger](joining-the-new-ledger.md), [the voucher](the-voucher.md), [the roll call and its model](the-roll-call.md), [what no start can tell](what-no-start-can-tell.md), [one cluster](one-cluster.md), [chained cuts](chained-cuts.md), [stamped folders](stamped-folders.md), [one witness is not enough](one-witness-is-not-enough.md), [a lone founder asks](a-lone-founder-asks.md), [trusted disks](trusted-disks.md), [stored names and feature levels](stored-names-and-feature-levels.md), [stopping all nodes once](stopping-all-nodes-once.md), [an operator's word](an-operators-word.md), [two limits that stay](two-limits-that-stay.md), [a node that dozes](a-node-that-dozes.md) |
| writes and placement | [The intake buffer](the-intake-buffer.md), [one beat](one-beat.md), [reused log files](reused-log-files.md), [the write path's cost](the-write-paths-cost.md), [tiles in layers](tiles-in-layers.md), [tiles follow the load](tiles-follow-the-load.md), [one full disk](one-full-disk.md), [two zones, or no write](two-zones-or-none.md), [thirty machines and a thousand nodes](thirty-and-a-thousand.md), [thirty at 24 times the load](thirty-machines-at-24-times.md), [what a move costs](what-a-move-costs.md), [large clusters for 0.6.0](large-clusters-for-0.6.0.md), [the crowd](the-crowd.md), [more machines](more-machines.md), [drains that thin nothing](drains-that-thin-nothing.md), [a horizon that falls](a-horizon-that-falls.md), [closing a tile to copy it](closing-a-tile-to-copy-it.md), [steps in flight](steps-in-flight.md), [runs on stable sets](runs-on-stable-sets.md), [real machines for 0.5.0](real-machines-for-0.5.0.md) |
| too much load | [Overload](overload.md), [its rules, counted](the-overload-rules-counted.md), [cores in the simulation](cores-in-the-simulation.md), [one wait and one budget](one-wait-and-one-budget.md), [the lane and the gate](the-lane-and-the-gate.md), [one controller for writes](one-controller-for-writes.md), [bounds on floods](bounds-on-floods.md), [the line before the sockets](the-line-before-the-sockets.md), [a feed that sank](a-feed-that-sank.md), [a stall at four times the load](a-stall-at-four-times.md), [offering the core](offering-the-core.md), [the short path](the-short-path.md), [sharing a round](sharing-a-round.md), [queries near the limit](near-the-limit.md), [writes past the limit](writes-past-the-limit.md), [credits](credits.md), [the drills on 0.4.1](the-load-drills-on-0.4.1.md), [bursts of queries](bursts-of-queries.md), [late refusals](late-refusals.md), [a cold start under load](a-cold-start-under-load.md), [short of cores](short-of-cores.md), [why healthy nodes refused](why-healthy-nodes-refused.md), [large reads by token](large-reads-by-token.md), [the order of admission](the-order-of-admission.md) |
| storage | [The live slab](the-live-slab.md), [a window's two ends](the-windows-ends.md), [timelines](timelines.md), [side runs and the storm](side-runs.md), [slabs for runs](slabs-for-runs.md), [the cost of a query](the-cost-of-a-query.md), [a search on a real node](a-search-on-a-real-node.md), [cuts and tags in the files](cuts-in-files.md), [rewriting an old hour once](old-hours-once.md), [shipping it](shipping-old-hours.md), [two hours of that](two-hours-of-old-hours.md), [the cost of a row](the-cost-of-a-row.md), [a hot index that lost](a-hot-index-that-lost.md), [past the index](past-the-index.md), [the hot index](the-hot-index.md), [a row held once](a-row-held-once.md), [rows out of order, and bursts](rows-out-of-order.md), [who keeps what in memory](who-keeps-what-in-memory.md), [the heap under a flood](the-heap-under-a-flood.md), [the feed at its limit](the-feed-at-its-limit.md), [floods of rows](floods-of-rows.md), [bounds on floods](bounds-on-floods.md), [sensors that pass](sensors-that-pass.md), [one memory account](one-memory-account.md), [one memory queue](one-memory-queue.md), [regions and ranges of values](regions-and-values.md), [heat maps](heat-maps.md), [one walk](one-walk.md), [tags](tags.md), [filters as boxes](filters-as-boxes.md), [the start of each column](the-start-of-each-column.md), [where exports spend their time](where-exports-spend-their-time.md), [sensors and percentiles](sensors-and-percentiles.md), [tallies without hashes](tallies-without-hashes.md), [sensors by leaf](sensors-by-leaf.md), [long windows and many roads](long-windows-and-many-roads.md), [roads on all replicas](roads-on-all-replicas.md), [the slab's file](the-slab-file.md), [checking what is read](checking-what-is-read.md), [damage](damage.md), [erasing](erasing.md) and [at full load](erasing-at-full-load.md), [erasures in doubt](erasures-in-doubt.md), [thirty days](thirty-days.md), [a packed map](a-packed-map.md), [old hours](old-hours.md), [packing the index](packing-the-index.md), [proving a late row new](fingerprints.md), [a backlog's rows](a-backlogs-rows.md), [slabs on small nodes](slabs-on-small-nodes.md) |
| the process | [The peer transport](peer-transport.md), [starting a node](starting-a-node.md), [the first seconds](the-first-seconds.md), [one warm-up](one-warm-up.md), [starting warm](starting-warm.md), [ready means warm](ready-means-warm.md), [an idle node](an-idle-node.md), [scalar and vector kernels](scalar-and-vector-kernels.md), [vectors on the heap](vectors-on-the-heap.md), [catching up below the queries](catching-up-below-the-queries.md), [coming back under load](coming-back.md) and [its checks in 0.4.1](coming-back-on-one-machine.md), [a gateway first](a-gateway-first.md), [faults under load](faults-under-load.md), [keeping a node within reach](keeping-a-node-within-reach.md), [the failure tail](the-failure-tail.md), [a node within its limits](a-node-within-its-limits.md), [secrets that change](secrets-that-change.md), [asking whether a node may stop](may-stop.md), [clocks without a majority](clocks-without-a-majority.md), [clocks that are wrong alike](clocks-that-are-wrong-alike.md) |
| clients | [Incremental backups](incremental-backups.md), [one identity for a series](one-identity-for-a-series.md), [proof before a drop](proof-before-a-drop.md), [one history for each repository](one-history-for-each-repository.md), [a restore is one step](a-restore-is-one-step.md), [keeping the only copy](keeping-the-only-copy.md), [an export outlives a node](an-export-outlives-a-node.md). [What a request costs](http-costs.md), [the memory of requests](http-memory.md), [reading input](reading-input.md), [declared measurements](declared-measurements.md), [feeds as they are sent](feeds-as-they-are-sent.md), [retries and hedging](client-retries.md), [late requests](late-requests.md), [a deletion names its cut](a-deletion-names-its-cut.md) and [yields to writes](a-deletion-yields-to-writes.md), [Parquet](parquet.md), [tokens for customers](tokens-for-customers.md), [half-understood input](half-understood-input.md), [rules for input](rules-for-input.md), [text with two meanings](text-with-two-meanings.md), [rules in place of detectors](rules-in-place-of-detectors.md), [a pipe as a feed](a-pipe-as-a-feed.md), [what other programs write](what-other-programs-write.md), [what a client may claim](what-a-client-may-claim.md), [offsets name their dataset](offsets-name-their-dataset.md), [several values in one report](several-values.md), [Avro and Protobuf](avro-and-protobuf.md), [bounded parsing](bounded-parsing.md), [where a field comes from](where-a-field-comes-from.md), [typed fields](typed-fields.md), [offsets name a history](offsets-name-a-history.md), [what holds an offset](what-holds-an-offset.md), [the dispatcher's map](the-dispatchers-map.md), [a map that does not mislead](a-map-that-does-not-mislead.md), [a reading counts from its first run](a-reading-counts-from-its-first-run.md), [input with a twin](input-with-a-twin.md), [shrinking the front end](shrinking-the-front-end.md) |
| measuring | [Speed of the whole system](system-speed.md), [what the fixes of 0.5.1 cost](what-the-fixes-of-0.5.1-cost.md), [checking a benchmark's answers](checking-benchmark-answers.md), [drills for the main job](drills-for-the-main-job.md), [QuestDB as a peer](questdb-as-a-peer.md), [the figures of 0.3.1](figures-of-0.3.1.md), [of 0.4.0](figures-of-0.4.0.md), [of 0.4.1](figures-of-0.4.1.md), [of 0.5.0](figures-of-0.5.0.md) and [of 0.6.0](figures-of-0.6.0.md), [single runs](single-runs.md), [what the fixes of 0.4.1 cost](what-the-fixes-cost.md), [four times the load](four-times-the-load.md), [getting into it](getting-into-four-times-the-load.md), [a run of two hours](a-run-of-two-hours.md), [a record of tags and backups](a-record-of-tags-and-backups.md), [a check of tags, backups and run slabs](a-check-of-tags-backups-and-run-slabs.md), [a node that ends unasked](a-node-that-ends-unasked.md), [the truth about overload](the-truth-about-overload.md), [where the time goes](where-the-time-goes.md), [holding four times the load](holding-four-times-the-load.md), [where a late row's time goes](where-a-late-rows-time-goes.md), [a thousand small nodes](a-thousand-small-nodes.md) |
| testing | [Seeds that flipped](seeds-that-flipped.md), [writes in doubt](checking-unacknowledged-writes.md), [checking the strict rules](checking-the-strict-rules.md), [planted bugs](planted-bugs.md), [tests that proved too little](tests-that-proved-too-little.md), [tests that fail by chance](tests-that-fail-by-chance.md), [checking the second fixes](checking-the-second-fixes-of-0.5.1.md) and [the third](checking-the-third-fixes-of-0.5.1.md), [checking the changed tests](checking-the-changed-tests.md), [the last checks of 0.4.1](the-last-checks-of-0.4.1.md), [of 0.5.0](the-last-checks-of-0.5.0.md), [of 0.5.1](the-last-checks-of-0.5.1.md) and [of 0.6.0](the-last-checks-of-0.6.0.md), [the limits and changed tests of 0.5.0](checking-the-limits.md), [the changed tests of 0.5.1](checking-the-changed-tests-of-0.5.1.md), [the tests of folders, input and load](checking-the-tests-of-folders-input-and-load.md), [those of backups and commands in 0.6.0](checking-the-tests-of-backups-and-commands.md), [a record of the new ledger](a-record-of-the-new-ledger.md) and [of the new store](a-record-of-the-new-store.md), [one of erasing and returns](a-record-of-erasing-and-returns.md) and [one of half an hour](a-record-of-half-an-hour.md), [the promises of 0.6.0](the-promises-of-0.6.0.md) and [its last records](the-last-records-of-0.6.0.md), [counting copies](counting-copies.md), [the layout](layout-review.md), [two cores](checks-on-two-cores.md), [checks side by side](checks-side-by-side.md), [the final check](final-check.md), [checking one cluster](checking-one-cluster.md), [a review of 0.4.0](a-review-of-0.4.0.md) and [a second](a-second-review.md), [a second test of 0.6.0](a-second-test-of-0.6.0.md), [checking the first fixes of 0.6.1](checking-the-first-fixes-of-0.6.1.md), [an extra round that moved every seed](an-extra-round-moved-every-seed.md), [checking the speed work of 0.6.1](checking-the-speed-work-of-0.6.1.md) |
| the manual | [A short manual](a-short-manual.md), [where the documents disagreed](where-the-documents-disagreed.md) |
| bugs | [One file for each since 0.4.1](bugs), and [the open leads](leads-after-the-first-fixes-of-0.5.1.md). Earlier ones, found by [the simulation](bugs-found-by-simulation.md), [the consensus storms](consensus-bugs.md), [`chaos`](bugs-found-by-chaos.md) and [reading](faults-found-by-reading.md) |
