# More cores refused percentiles within the limits

**Found by** an independent test of answers and tokens.

**How it showed.** A node of 2g on four cores gave 413 for 800,000 distinct values, or 300,000 sensors. On one core it answered.

**Cause.** Each search had a fixed part of the tallies' memory, one for each core, even if it ran alone.

**Fix.** Searches borrow from one `TallyPool` as they grow. Each is still assured of its old part. Beyond it, a search that other reads crowd out counts as overloaded, so another replica or a retry can answer. Only a read that fills the pool by itself gets 413.

Repeating a large search alone, under a lock, was the other way. It was not built, since waiting would hold the threads that exports and small questions need.

**Cost.** A short lock for each chunk of a search that tallies, which was not measured. Assured searches may overdraw the pool until a large one reaches its next chunk.

**Tests.** `LargeTalliesTest` and `TallyPoolTest`.
