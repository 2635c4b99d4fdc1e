# The hot cell's test measured the phase of the beat

**How it showed.** `theWholeFeedLandsInTwoCellsThatSplitWhileWritesContinue` found 389,000 of 400,000 rows acknowledged after one second, where it had found 396,000. It asked for over 390,000.

**Cause.** Nothing had become slower. Under load, acknowledgements come once in a beat of 20 ms, about 8 ms after it. So the backlog is a sawtooth from 3,000 to nearly 12,000 rows, and the test looked at it once.
Unrelated changes made the cluster ready 3 ms sooner, which moved that look from just after the acknowledgements to just before them.

| | seeds of 16 that fail the single look | mean backlog in the last beat, 6 seeds | largest backlog at any time, 6 seeds |
| --- | --- | --- | --- |
| before those changes | 5 | 6,800 to 7,450 | 11,400 to 11,600 |
| after them | 5 | 6,950 to 7,500 | 11,000 to 11,800 |

| option | verdict |
| --- | --- |
| A beat short enough for every phase to pass | Not tried. The beat is 20 ms because cuts cost most of a feed's CPU |
| A limit of 384,000 | Looser. It was once made so, and taken back |
| Look every millisecond | Chosen |

**The test now** has the same seed, feed and second. The old limit of 10,000 rows holds for the mean over the last beat, and a new one of 12,800 for every millisecond of the run.
That is 1,000 rows, or 2.5 ms, above this seed's peak. The single look saw no stall that had ended. But it could land on the sawtooth's peak, which now passes at every phase.
