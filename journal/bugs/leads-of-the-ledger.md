# Smaller leads of the ledger

**Found by** reading, in independent tests of acknowledgement and of upgrades.

| lead | outcome | test |
| --- | --- | --- |
| Members that wait on old folders say why only in their logs | Fixed: `/readyz` and the status have the same words | `VoucherTest.membersThatWaitOnOldFoldersSaySo` |
| A write gets 429 because another in its batch touches a held tile | Fixed: it goes on in another batch | `HeldNeighbourTest` |
| A leader never clears a follower that had stored a step of the members first, and writes nothing | It now judges each answer again as its own log moves. It never showed, in 300 reboots amid a growth, which found [another bug](elections-outrun-a-slow-voter.md) | none that failed |
| `TrialWatch` waits for a member that is gone, beside one old disk | It did not, with five members or with a pair, after restarts or reboots | `EarlyTrialTest.oneOldDiskHealsBesideAMemberThatIsGone` |
| A frozen member goes by what it last heard of a silent one | It did not, since rounds carry the time | `WrongClockTest.aFrozenMemberThatReachesOnlyOneOtherAnswersForNoOldNow` |
| Five machines stay at three members, with no warning, if the newcomers cannot reach one | They grew to five | `StuckGrowthTest.itEndsThoughTheNewcomersCannotReachOneMember` |
| A lone node in a new container serves a volume that was copied under 0.5.0 | With no voucher and no copy of one, those are the bytes of its first start after the upgrade. The image now needs a tmpfs of the host, which keeps the voucher | none |
