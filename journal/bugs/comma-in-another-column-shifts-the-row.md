# An unquoted comma in a time or an unread column shifted the row

**Found by** an independent test of the clients.

**How it showed.** Under `sensor,lat,lon,time,value,note`, a row with the time `08:00:00,250` and an empty note was stored with the value 250. 0.5.0 has it too.

**Cause.** A row may end in a comma unless two of its cells look like the halves of a number, and only the latitude, longitude and value were looked at.

**Fix.** `SplitNumbers` also looks at a clock's seconds, or a tag's or an unread column's whole number, just before one of those three. It counts if that field then has only digits, and a number follows.

**A first fix** looked at every cell that ends in a digit, before any column that is read. An independent test found that it refused sound rows, such as a time and then a numeric sensor.

**Cost.** A sound row such as `7,47,0.5,` under `satellites,value,fuel` needs `decimal=point`, since it runs past its header and has two meanings.

**Later.** This left splits that are further away, or before a tag, a sensor or an empty value. [One rule](comma-beside-a-field-shifts-the-row.md) has replaced it.

**Test.** `SavedFilesTest.soMayThoseOfATimeOrAnUnreadColumnIfTheLastOneMayBeEmpty`, seen to fail without the fix. The script holds.
