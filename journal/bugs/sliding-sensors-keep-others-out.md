# One reader's sliding series kept another client's writes out

**Found by** an independent stress test.

**How it showed.** One client kept four series of 7,301 windows `with=sensors` open at a node of 512m. No write of 700 KB was acknowledged within 8 s meanwhile.

**Cause.** Adding up such a series was one task of 8 s, with no deadline, on the one thread that also parses large bodies. It looked each sensor's id up again for every window.

**Fix.** `http.Tallying` works in turns of 5 ms, in a queue apart from the bodies. It stops when its request has ended, and gives 429 after 4.5 s, or at once if it has waited for over half of the time that it had.
`PlaceTallies` looks each id up once, since a series within the limits could otherwise never end in time: alone it now takes 2.0 s, where it took 9.7.

The first attempt had only that, and the script still showed the bug, with half of the writes refused and every series too.

| what was wrong | now |
| --- | --- |
| The four series held the memory for requests for seconds, and a write waits only one | The room for the text is taken only when it is printed. The tallies' lease must leave free as much as its client holds |
| Two of the client's series shared the thread, so both were late | As many run as there are threads, and a client's earliest goes first |

Then all 37 writes got 200, and the reader 8 answers in 20 s.

An independent test of this fix found that an idle node refused 20,000 roads for good, since their own lease counted against their tallies. So a client's first such lease is now an ordinary one.
`aLoneRequestIsAnsweredThoughItsRegionsTakeHalfOfTheBudget` shows that.

**Cost.** A series that would have been answered after more than 4.5 s gets 429. One client's tallies get half of the memory for requests.

**Tests.** `TallyingTest.aLargeWriteIsParsedBeforeEvenItsOwnClientsSeriesEnd` and `aSeriesWhoseTimeIsUpIsRefused`.
