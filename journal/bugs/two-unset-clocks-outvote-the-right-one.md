# Two clocks that had lost the time put the cluster in 1970

**Found by** an independent test of acknowledgement and freshness.

**How it showed.** Three machines rebooted, two of them in 1970. Through the third, `from=now-10m` counted 0, and current readings were refused or skipped as being 24 hours ahead.

**Cause.** A node with an unset clock took the first other clock that it heard, even an unset one. A node with no time yet then took any other's agreed time unchecked. Two unset clocks that were close also made a majority.

**Fix.** An unset clock has no say. With no majority of clocks, one rule replaces both ways of adopting a time. Each voter has a **kept** time: the one that it last agreed on, or else its clock with its stored correction.
That counts only if all the kept times agree, some clock shows it, and a majority has one or every voter has been heard. A node that knows no set clock gives writes 503, which clients retry, in place of calling their rows bad.

**Cost.** A cluster whose clocks all show a year before 2025 takes no writes and has no `now`.

**Tests.** `WrongClockTest.twoClocksThatHaveLostTheTimeGoByTheRightOne` and `aNodeThatKnowsNoSetClockCallsNoReadingEarly`.
