# The last checks of 0.6.0

These ran on eight cores that other tests shared, at a load of about 90 on the machine's 32. **So they judge no speed.** [The records](the-last-records-of-0.6.0.md) have a page of their own.

## What they found

| fault | shown by | now |
| --- | --- | --- |
| **An `import` or ingest from before 0.5.1 stored null tags again** | its old script | [fixed](bugs/older-ingest-drops-tags.md). The rule had been deleted together with its test |
| A busy machine failed a warm-up, and the making of a start cache | stopping the training now and then | [fixed](tests-that-fail-by-chance.md#a-start-cache-that-was-not-made) |
| `newest-series-lacks-readings-after-lost-backup` made no trial, since a lone node now waits after a reboot | running it | Its node has `--stay-alone`, and it holds |
| `drain-on-cold-small-nodes` failed on its own options, and a script that needs root was not listed so | running them | fixed |

CI runs none of these scripts, so they rot unseen. Those of the earlier finds are not in this repository, and were worth their hour.

## The scripts

All ran once on e818a358, four to six at a time. Three of 0.4.0's ran again later, for want of a library or of time.

| scripts | ran | held as they are | the others |
| --- | --- | --- | --- |
| of the bugs of 0.5.0 | 83 | 69 | one is the first fault above, and 13 are below |
| of the bugs of 0.4.0 | 77 | 70 | below |
| of the review of 0.5.1 | 27 | 25 | below |
| `known-issues` that CI leaves out, and that need few cores | 75 | 73 | the third fault above, and `dear-queries-in-overload`. That gave 5% of its capacity for percentiles on its two shared cores. It held in a second run, below, so it needs quiet cores to prove either |

### Where a new rule changes the outcome

| script | why | with the step that the manual now gives |
| --- | --- | --- |
| `keep-forever-drops-deleted-dataset` | a deleted dataset is restored only by `--series` | holds |
| `measurements-are-averaged-together` | a measurement must be declared | holds |
| `running-import-drops-declared-tags` | its input looks like an export, and needs `--drop-tags` | holds |
| `recover-mixes-parts-of-one-folder` | a lone node's copy waits for `ledger/trusted` | holds |
| `two-of-three-after-a-power-cut` | two of three still wait, unless they have `trust-disks` | holds, after 38 s |
| `unreadable-object-stops-restore` and its twin for S3 | an unfinished restore answers 503, and only `--give-up` does without an object. [The scripts were wrong on 0.5.1 too](one-history-for-each-repository.md#tests) | both hold, in `known-issues` |
| `zcat-pipe-stores-wrong-readings` | No rule can see a pipe's damage, so the manual no longer gives that line | holds, in `known-issues` |
| `deleting-a-feeds-dataset-drops-archive`, `older-folders-drop-remade-dataset`, `older-folder-amid-backup-loses-readings`, `remade-dataset-gets-old-readings`, `restore-gives-older-clusters-tags` | The backup is refused: a repository takes one history | There is nothing left to try |
| `kafka-inherited-start` | The default group from before 0.4.0 is [no longer read](offsets-name-their-dataset.md). With `latest`, the ingest starts at the end and says so | not tried. The changelog names the `--group` |

### Where there was no trial

- `saved-heads-end-a-smaller-node` and `clock-jump-spends-saved-allowance` gave up on the busy machine, and held once they waited longer.
- `accepted-loss-of-tagged-rows-ends-nodes` wants one tile, and its feed now gets several. `slow-machine-holds-writes` wants a reader, and none was added.
- `retentions-fill-the-ledger` was stopped after 25 minutes. Until then the ledger's logs stayed at a few MiB, and no node ended.
- `map-chart-keeps-old-figures`, `leader-gives-up-sound-nodes` and `new-tile-waits-behind-copies` made none on 0.5.0 either.

### The load scripts

**None of the 22 that need 16 to 20 quiet cores, or five for seven nodes, ran at its size.** So their rows in the known issues rest on earlier runs, and none was dropped for passing here.
Each ran as its tiny control instead. Twelve held, and ten missed a limit on time or had refusals. No answer was wrong, no promise about data broke, and no node ended. `slow-disks-still-leave-writes-in-doubt` ran whole, and still shows.

Three rows about large clusters had no test. They now have scripts with the options of the runs that showed them. **Those have not been seen to fail:** only their controls ran.

## The release

`experiments/upgrade/check.py` takes three nodes under TLS and a feed of about 5,000 readings a second, late and repeated ones among them, through the changelog's steps. The feed goes on while all nodes stop.
It compares every exported reading, its tags and 24 answers with what was sent: before, after, after a restart, and after restoring the old backup file and repository. It also adds a backup to the old repository, restores that, and goes back to the old release.

A changed tag in what it expects made it fail.

On 59bbf57c or bce35f06 it held for 0.1.0, 0.3.1, 0.4.0, 12879983, 0.5.0 and 0.5.1, once each. The last two have repositories.

From a fresh clone, the README's `demo` built and served, and its `local` and `curl` lines worked. Both had a small `--memory`.
The built archive did a twentieth of the main job outside the checkout, with ten minutes stored: 317 checked answers were exact, and no query was refused.

## Once more, at the end

These ran on the code of 97d2c4e3, once each. **One change came after them:** e60ce1ed, which no longer holds the first scrub back until a node is ready.

| check | outcome |
| --- | --- |
| the six upgrades, that of 0.5.1 with nodes of 1g and 344,000 readings | held |
| the 83 scripts of 0.5.0's bugs, with the steps above | 75 held, the old ingest's among them. The other eight are the five refused backups, the two old scripts of an unreadable object, and the one that wants one tile |
| twelve of `known-issues` on copies, drains, elections, exports and repositories, and `dear-queries-in-overload` | held |
| the README from a fresh clone, and the small main job from the archive | worked. 206 checked answers were exact, and no query was refused |
