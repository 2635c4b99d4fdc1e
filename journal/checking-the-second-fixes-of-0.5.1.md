# Checking the second fixes of 0.5.1

An independent check read each change to a test, script, audit or planted bug from a7733d99 to f342907a, and the arguments for the open bugs. Verdicts are by reading, unless a run is named.
It ran no script on real nodes, built none of the fixes below, and did not repeat the runs behind "fails without the fix".

## Still looser

| what | was the old one wrong? | verdict |
| --- | --- | --- |
| `aStrayLineIsRefusedJustAfterARestore` | | It marks a **regression** as expected to fail. a7733d99 refused that line, and [a fix](bugs/stray-line-locks-out-another-name.md) now averages it in, as 0.5.0 did |
| the rule for a row that ends in a comma | It refused sound rows | A **regression** with no test or row in the README: `52,5,13.4,` with no value loaded as latitude 52, longitude 5. It has since been undone |
| `DutyCheck` | Yes, it counted a documented 503 | In a run, its first form passed 1,996 refusals in a row of one dataset. It is now bounded, but one acknowledged write within 5.5 s still excuses any number |
| `LoadShedderTest`, clients that await answers | It contradicted another case | Its load is cut from 100,000 queries to 59,000. In a run of the old form, 39,478 were refused. The changelog names the change |
| `merge-lag-refuses-queries` | No | The name now has an easier drill, which has since held once. The old drill [is back](bugs/stopped-folding-stops-the-feed.md) |
| `PairTest` | Yes, it asked for the bug | It asks that nodes serve, and no longer that one is ready. The new probe for Kubernetes has not run |
| the promise that no node exits over its files | | It was [narrowed](bugs/lost-notes-stop-an-upgraded-node.md), and has since been put back |
| `NewLayersTest`, the wide window | | It [fails on some seeds](bugs/small-nodes-dip-while-cuts-are-slow.md), so any change of timing may fail it |

## Fixes left to try

| open bug | fix |
| --- | --- |
| a failed deletion at a frozen leader | close the dataset at its gateways, for the commands and the Java client alone. [Closing it at the leader lost](bugs/failed-delete-takes-later-readings.md) |
| damage in a large repository | add parity. Finding all damage at once does take reading everything |

## Arguments that hold

- A founder's whole image that no call reaches, a reboot beside an absent member, and members whose outsiders have all moved each look like a case that needs the opposite answer.
- A reading that expires between backups cannot be saved within the promises of retention.
- A wrong `tag.NAME=` looks like a tag that the readings lack. Two clusters in one repository look like a fail-over.
- A second process beside an emptied member of a pair holds only as a choice of availability, which its entry now says.

## As strict

| test | verdict |
| --- | --- |
| `TwoFullDisksTest`, `SetAsideRoomTest`, `LateDeclarationTest`, `KafkaDatasetsIT`, `RepositoryIT`, `SlowExportsTest`, `InfluxTest`, the two scripts of an unreadable object | The old ones asserted a bug, a deleted mechanism or more than the guarantees. The new ones assert the promise |
| `SlowCopyTest`, `HealingTest`, `LocatorsTest` | Old cases changed, the first's deadline and count of offers a little for the looser. All three old forms passed in a run on 238934aa, so nothing is hidden |
| `AdminCutIT`, `BackupFaultsTest` | Each lost a race of its own |
| `BackupModelTest`, `waiting-series-end-node`, `power-cut-keeps-voucher-copies` | The first took its expected tags from the repository, the second passed with a dead node, and the third compared only counts. **All are mended** |
| planted bugs | Three with a new test or a larger fault were caught in a run: `a-tail-ignores-values`, `switch-with-one-copy` and `a-start-forgets-its-verdict` |
| the replaced scripts of mixed foundings and of the stray line | Two change only their set-up. The third accepts a refusal only if its advice then works |
| the rest | Added cases, removed marks, new signatures, and `replace=` where a second founding is meant |
