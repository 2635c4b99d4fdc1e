# Forty crashing workers had never run on real nodes

**Found by** reading the journal. Forty nodes on eight cores had taken only 14,000 readings a second, and never reached the drill.

**No bug showed.** The command of `forty-crashing-workers` ran on 16 cores, while the machine's other 16 were busy.

| run | result |
| --- | --- |
| before this round's last fixes | Ended by hand after five crashes, the three members' among them, since its time would not have reached the end. The nodes logged no refusal after the preload. No answer was checked |
| with [cuts shared by bytes](small-chunks-starve-in-full-cuts.md) | 40 crashes in six minutes, each node ready after 8 to 9 s. All 20,000 readings a second were acknowledged, with no retry and a longest stall of 391 ms. No query was missed, at a p99 of 25 ms. All 411 checked answers were exact |

**What it does not show.** That is a twentieth of the brief's feed, and took about 9 of the 16 cores, half of them for the node that was starting. No higher feed was tried.
The first preload kept all cores busy, about half of them compiling, which is probably why eight were too few.

**Test.** The script is unchanged, and now must hold.

A second run of `forty-crashing-workers`, beside a full run of the tests, was stopped after eight minutes and has no verdict.
