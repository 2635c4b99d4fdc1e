# A lone founder's two histories could still be spliced

**Found by** an independent test of [the fix that keeps them apart](second-histories-of-a-lone-founder.md). Each case showed in three runs of three.

| trigger | seen | cause |
| --- | --- | --- |
| Only the newer `ledger` is put back, as the manual advised | the founder counts 553 of 580 readings, and another node 183 | nothing in `ledger` said which starts had written it, so the founder had nothing to hold the rest of its folder against |
| The whole folder is put back, but its list of starts is short: it was upgraded from 0.4.0, or `history` is damaged | a ready node counts 233 to 463 of 630 | a start that the file lacked made the list forget all earlier ones, so a missing start proved nothing, and two histories with no known cut in common passed for one |

**Fix.** The list is now complete for the starts of this release, so a start that it lacks is foreign.

- `ledger.HistoryFiles` keeps a copy in `ledger`, `tiles` and `intake`, besides the one at the top. A lone founder continues the copy that came with its ledger, or one whose last start the log shows.
  Any node stops before it serves or deletes anything if one of its copies is not continued by the ledger's history.
- Starts that left no record, as those of 0.4.0 or one that crashed at once, leave a span of unknown cuts. The earlier starts stay.
- A founder tells of its start only once that is on its disk. A node that has such a start after the last one in common, which the founder lacks, is from a second history.

| option | why not |
| --- | --- |
| Stop the founder if `history` lacks the ledger's last start | Going back to 0.4.0 and forward again looks the same, and so does a crash just after the registration |
| Refuse every node that has no known cut in common with the founder | It would stop a sound node that was away for two restarts of a founder of 0.4.0 |
| Order the starts by their clocks | With a damaged file the founder has no earlier time to compare |
| Rebuild the list from the log | A snapshot keeps only the last start, and a busy cluster soon takes one |
| Write the list before the start registers | A start that never registered would then look foreign in the other parts |

**What is left.** Both have a test that is expected to fail.

- A part's copy is written once for each start. Tiles that the founder wrote after its running folder was copied, and before its next start, pass for the copy's own.
  Closing that takes a mark in every checkpoint and chunk, which 0.4.0 could not read.
- If 0.4.0 began the second history, and the founder's list has nothing for those cuts, the node is just like one that was away under 0.4.0.

**Cost.** Only beside a lone founder: four small synced writes on each node when it or the founder starts. The other nodes follow about 0.1 s later, or 3 s while the founder's disk is full.
A sound founder stops in one case, and the manual says how to go on: `ledger/history` is lost or damaged, and 0.4.0 has then run on the folder until the ledger took a snapshot. That folder looks like one with only the newer ledger of 0.4.0 put back.
0.4.0 ignores the new files.
An independent test showed that in that case the founder first judged the other nodes by its short list, and stopped all of them in its place. It now holds its own folder against that list before it condemns anyone,
and the manual's remedy names every node: `damaged-history-stops-all-other-nodes`.

**Tests.** `newer-ledger-alone-splices-histories`, `upgraded-founder-splices-histories`, `TwoHistoriesTest`, and five planted bugs. The first script now requires that the founder stops on its mixed folder, and then makes its earlier checks with the whole one.
`OneHistoryTest` holds that nothing sound is stopped; it passed 600 seeds. On real nodes, a lone node and a cluster of three grown from one went from 0.4.0 to this release, back and forward again,
in both orders and with one node away, and the founder was killed six times within 20 ms of its registration.
