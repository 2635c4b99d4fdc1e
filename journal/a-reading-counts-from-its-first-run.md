# A reading counts as written by the first run that could have loaded it

## The problem

A restore may take several runs, and between them both its source and its dataset may erase, lift and store corrections. [The first fixes](a-restore-is-one-step.md#corrections-meanwhile) told "the same erasure" by its id and rule, spared some times, and searched the manifests for marks. Each of three independent tests found a new fault in them, the last being [a second id](bugs/second-id-drops-a-correction.md).

The hard case is a row that matches a lifted erasure on both sides. If the dataset only followed its source, the row is a correction and must go in. If the dataset corrected the source's correction, it must stay out. Rules and ids are the same in both, and two clusters' cuts cannot be compared.

## Options

| option | verdict |
| --- | --- |
| Go by the rule, and not the id | Undoes a second correction of the same hour, and drops the source's if the options differ a little |
| Spare the objects that were fetched after the first run's cut | `--full`, mending and busy tiles fetch old readings again |
| Compare with the first backup's rows | Holds a day's matches in memory, needs a backup that may be gone, and a correction sends sound rows again |
| Count each side's erasures that match a row | A near miss followed by the exact erasure counts twice, and drops the corrections |
| Keep the order in the notes of loaded times | The ledger forgets those, and an answer would rest on them |
| **Note in each mark the last lifting before its run** | Chosen. A mark already says how far its run could read. It changes only with a lifting, so repeated runs still share one |

The marks then give one order, and the rest follows from the title:

- A lifted erasure of the dataset takes what earlier runs could have loaded. One from before the first run takes nothing, so a merge that is meant to undo it does so after a break too.
- A row that matches an erasure of the source, and has survived it, was stored after that lifting. If no run before the dataset's lifting had read so far, it is a later write.
- A source's erasure is followed by any with its rule, unless corrections have gone in since. Otherwise the run fails, or declares it.
- If the source has lifted what still stands in the dataset, the run fails. It used to exit with 0 and "100 readings erased and not stored".

## What the model found

`CorrectedRestoreIT` plays seeded erasures, liftings, corrections, backups, broken runs and a carrying backup on a real node. Its reference knows no marks or ids: each run that starts loads at once all that no earlier one could have.
The earlier commands fail both of its fixed plays and four of six seeds. These pass 30 fresh seeds.

My first version repeated the earlier runs in each new mark, since an old mark may end first. Five of twelve seeds failed. All marks had ended while the run went on to fail at an hour that was already whole, and the repeat was then a plain merge that undid the corrections. So now, once there is a correction, each mark keeps one millisecond until a run succeeds. That made the repeated runs needless.
The same thought gave one more case: a dataset that is whole before the others has no mark. The first mark of the others stands for it, [if that run took all datasets](bugs/other-datasets-restore-keeps-readings-out.md).

A carried mark used to be matched with every manifest that had seen the same words, so a second attempt lost what the first had erased. It now names the dataset that it came from. A later seed showed that such a dataset's erasure passed for following a second one of the source, though corrections had gone in between.

The test's first form would have taken an hour, since an erasure waits 30 s for the last backup's hold. The seeds now take turns, and share a restart of the node.

## Cost

A run that finishes a created dataset with erasures needs a backup's catalog for their rules, which a cluster with lost readings gives once the loss is accepted. A merge that 0.6.0 began has no lifting in its mark, so all the dataset's lifted erasures count, and the run says what it left out.

## What is left

- A backup carries a mark but no lifted erasure. If the run that finishes reads another repository or a file, it cannot learn them, and [loads the wrong readings again](bugs/carried-file-undoes-a-correction.md).
- By reading: a run with a narrower `--from` that succeeds ends its own mark, and later runs then do not know how far it read.
