# Checking the tests of backups and commands

0.6.0 replaced detectors by strict rules, and many tests with them. This check, by someone who wrote none of it, covers [repositories](one-history-for-each-repository.md), [deletions](a-deletion-yields-to-writes.md), [older peers](stopping-all-nodes-once.md), bounds, the client, measurements and [clocks](clocks-that-are-wrong-alike.md).
It compared the tests' names before and after each commit, read the changes to tests, scripts and planted bugs against the authors' lists, and then read the two rules' code for a way to lose readings.

## One fault: two clocks that are one

With no horizon to go by, a backup dropped a reading that the command's machine and the nodes both called older than `--keep`. A lone node and its backup often share a machine, so that is one clock.

On a real node, 100 readings of five days ago were backed up with `--keep 400d`, and their dataset was deleted. One backup then ran with the machine 800 days ahead, and seven with the right time.

| build | that backup | objects left |
| --- | --- | --- |
| 0.5.1, which needs a horizon | exits with 0 | 1 |
| with the agreed time | exits with 0, and says nothing | 0 |
| with the fix | exits with 0 | 1 |

| option | verdict |
| --- | --- |
| Go back to horizons alone | Deleted readings outlive their keep again |
| Trust the agreed time only with several machines | The same, for every lone node |
| **The backup before must have seen that time too** | Chosen. It is one `min`, and such readings stay for one more backup |
| The oldest of the seven kept backups must | Outlasts a longer fault, but doubles the week that erasing takes. Not built |

A clock that is wrong for two backups in a row still drops them. The repository then looks just as it does after a long outage, so that is in the README's limit on clocks.
`ArchiveTest.norByAllClocksUntilASecondBackupAgrees` fails in all four cases without the fix. The model now allows that one backup's delay, and only while no dataset has a retention.
The fix would also have let `norByTheClustersAlone` pass with no look at the command's own clock, so that test now runs two backups.

## Verdicts

| tests | verdict |
| --- | --- |
| `BackupModelTest` | Stricter. The seeds and steps are as many, and it says what must be gone as well as what must stay |
| those of `ArchiveTest`, `BackupRunTest` and `LostBackupsTest` that joined histories or adopted lost backups | Their setups are now refused, and `OneHistoryTest` and `LostBackupsTest` assert that, with the store unchanged |
| `OpenBackupBugsTest` | Each case is now a refusal or a passing test. A salvage with no notes still lacks its tags, and says so |
| `oneBackupFindsAllDamageInALargeRepository`, `reading-expires-between-backups` | They ask for less, since both became stated limits |
| `RepositoryIT`'s two tests of joined tags | **Weaker.** They moved to a rig with a loader of its own, so nothing ran the command on such tags |
| `UnfinishedRestoreIT.aFeedsDatasetIsMarkedTooAndOnlyThatBackupEndsIt` | **Weaker, and not listed as such.** It no longer showed that a later backup of a half-restored dataset ends its marks |
| `UnfinishedRestoreIT.aResumedRestoreClosesNothingAgainAndHoldsUpNoImport` | It failed, since its file begins as an export does. It now asserts that refusal, and that `--drop-tags` loads the file during the restore (as `import-waits-for-another-datasets-restore` now does) |
| `lost-backups-keep-is-forgotten`, `recover-forgets-unfinished-restore` | **Weaker.** One looked only at a message, and the other passed a restore that failed for any cause. Both now check the outcome |
| `AdminCommandsTest`, `FrozenLeaderTest`, `CalendarTest`, `HorizonAudit` | As strict or stricter. Two held-up deletions lost their 5 s of grace |
| `QuantityClaimsTest`, `QuantityTest` | The cases of learning are gone with it. Those of races, deletions and restores are in `MeasurementsTest` |
| the tests of feature gates and of older leaders | Gone with their code. But **nothing tested the refusal that replaces them**, of a peer or by a command |
| `upgrade-under-load`, now `restarts-under-load` | It has the same seed, length and limits, but no older release to start from. This was not listed |
| the planted bug `a-late-delete-lands` | It names another test, which catches it |

No fault test's limit, timing, workload or seed was eased.

## Tests that were added or tried

Each was seen to fail on a scratch copy with this change.

| change | fails |
| --- | --- |
| fine bounds are rounded down again | three cases of `CalendarTest.aFineBoundPartsTheStoredTimesExactly` |
| a write in doubt keeps its 403 | `GridfoldTest.aWriteThatMayBeStoredDoesNotFailWith403` |
| the peers' protocol has 0.5.1's version | new: `PreambleTest` |
| commands accept older nodes | new: `OlderNodesIT` |
| a restore does not name the series whose tags do not fit | back again, on a joined repository: `RepositoryIT.theNewestClustersTagsWinAndOlderOnesThatDoNotFitCanBeHad` |
| a repository forgets a dataset's unrestored times | new: `UnfinishedRestoreIT.aNewRepositoryKeepsTheMarksUntilTheClusterHasTheReadings`, and an older test |
| a write in a deletion's own entry is acknowledged | new: `AdminCommandsTest.aCommandTakesNoReadingOfAWriteThatRacesIt`, and two older tests |

## Wrong guesses

- The leader looks for later writes before it adds an entry's chunks, so a write in the deletion's own entry seemed to be lost. But its gateway treats it as coming after the command. The new test tries 61 offsets.
- A write to a tile that is then replaced might hide from the rule. Its successors are either younger than the command or touched by the same cut.
- `--give-up` might drop an object that 0.5.1 had called damaged and never fetched again. For a repository of one history, 0.5.1 did fetch it.
- A salvage tells a dataset by a prefix of its tags, which a longer list might break. The text only ever grows at its end.

One thing was read and left. If a lost backup's manifest is damaged and not missing, cleaning up stops at it, and says so, until seven later backups have pushed it out. That only keeps objects for longer.
