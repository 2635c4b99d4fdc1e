# An unquoted comma in a time or an unread column shifted the row

**Found by** an independent test of the clients.

**How it showed.** Under `sensor,lat,lon,time,value,note`, a row with the time `08:00:00,250` and an empty note was stored with the value 250. 0.5.0 has it too.

**Cause.** A row may end in a comma unless two of its cells look like the halves of a number, and only the latitude, longitude and value were looked at.

**Fix.** Every column before one that is read is looked at, but for the sensor's. If the last column is needed, a shifted row has a filled cell too many, so nothing changes there.

**Cost.** A sound file needs `decimal=point` if its rows end in a surplus comma, its last column is a tag or unread, and such a column's whole number is followed by digits.

**Test.** `SavedFilesTest.soMayThoseOfATimeOrAnUnreadColumnIfTheLastOneMayBeEmpty`, seen to fail without the fix. The script holds.
