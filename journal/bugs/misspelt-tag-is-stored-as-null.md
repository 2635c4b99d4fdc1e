# A misspelt option stored a tag as null

**Found by** an independent test of input with tags.

**How it showed.** `tag.heading=baering` over HTTP, and `columns=...,haeding` anywhere, stored null headings with no refusal.

**Cause.** A reading may lack a tag, and may have unread keys, so nothing looked at either.

**Fix.** `MisspeltTags` refuses when three things meet: the wanted name is absent, an unread name is one letter from it, and that holds a value of the tag.
For keys it searches the first 16 KiB of the request, and reads those again under the corrected option. For `columns=` the row is bad.
Digits never count as a slip, and for an angle nor does a changed letter, or one at a word's edge.

**What no rule can settle.** `tag.heading=course` with `{"bearing": 5}` is a mistake, and with `{"accuracy": 5}` a parked car. They differ only in what the words mean.
The manual promises that the second is stored, and line protocol has no null to send in its place. Counting requests does not help, since a fleet may be parked all night.
So refusing the first drops sound readings. `wrong-tag-key-is-stored-as-null` shows what is left.

**Cost.** A request that lacks a named key has 16 KiB searched. That was not timed.

**Test.** Two in `DroppedTagsTest`, seen to fail without the fix. The script now holds. `aRequestMayLackARareTagBesideOtherKeys` guards ordinary feeds.

**A second independent test** found a regression: a right `gps.cog` was refused beside `gps.sog`, and `heading` beside `heating`, since any slip counted in a long name. Keys with a space were missed. `DroppedTagsTest` has both, seen to fail before.

**A failed attempt.** A stricter rule was built: while a tag's key or column is absent, refuse any unread name that holds a value of that tag. On a real node the script then held.
But a parked car with `"accuracy": 5` under a right `tag.heading=bearing` got 400, and so did `columns=sensor,time,lat,lon,value,accuracy`. Both get 200 without the rule.
The manual of 0.5.0 promises that other columns are ignored and that a missing tag is null, so it was not kept.

**Why no fix is left.** A rule can look at the names, the values or earlier requests. The two requests above differ only in a word, and have the same value. Both may be a dataset's first.
A list of words for a heading would be one more guess, and would do nothing for other tags. Storing unread keys for later would be a new feature.
