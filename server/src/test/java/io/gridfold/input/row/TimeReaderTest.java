package io.gridfold.input.row;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.input.Inputs;
import io.gridfold.input.text.BadInputException;
import java.time.Instant;
import java.util.HashMap;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TimeReaderTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          2027-01-05T08:00:00.250Z | 2027-01-05 09:00:00.2509999999+01 |||
          2027-01-05T08:00:00.250Z | 2027-01-05t08:00:00,25z || Asia/Tokyo |
          2027-01-05T08:00:00Z | 2027-01-05 02:30:00 -0530 |||
          2027-01-05T08:00:00Z | 2027-01-05 08:00:00 UTC |||
          2027-07-05T08:00:00Z | 2027-07-05 10:00 || Europe/Berlin |
          2016-12-31T23:59:59.500Z | 2016-12-31T23:59:60.5Z |||
          1970-01-01T00:00:00Z | 1969-12-31T19:00:00-05:00 |||
          2027-12-02T00:00:00Z | 2027-12-02T00:00:00Z |||
          2001-09-09T01:46:40Z | 1.000000000000e12 |||
          1973-03-03T09:46:40Z | 1.000000000000e11 | ms ||
          2027-01-05T08:00:00Z | 1.799136000000E+12 |||
          2027-06-02T09:15:00Z | 202706020915 || UTC | yyyyMMddHHmm
          2027-06-02T08:15:00Z | 2027-06-02 09:15 BST || Europe/London | yyyy-MM-dd HH:mm z
          2027-06-02T08:15:00Z | 2027-06-02 09:15 IST || Europe/Dublin | yyyy-MM-dd HH:mm z
          2027-06-02T03:45:00Z | 2027-06-02 09:15 ist || Asia/Kolkata | yyyy-MM-dd HH:mm z
          2027-06-02T01:15:00Z | 2027-06-02 09:15 CST || Asia/Shanghai | yyyy-MM-dd HH:mm z
          2027-06-02T16:15:00Z | 2027-06-02 09:15 MST || America/Phoenix | yyyy-MM-dd HH:mm z
          2027-01-01T23:15:00Z | 2027-01-02 09:15 AEST || Australia/Brisbane | yyyy-MM-dd HH:mm z
          2027-10-31T00:45:00Z | 2027-10-31 02:45 CEST || Europe/Vienna | yyyy-MM-dd HH:mm z
          2027-10-31T01:45:00Z | 2027-10-31 02:45 CET || Europe/Vienna | yyyy-MM-dd HH:mm z
          2027-06-02T09:15:00Z | 2027-06-02 09:15 GMT || Europe/London | yyyy-MM-dd HH:mm z
          2027-06-02T09:15:00Z | 2027-06-02 09:15 UTC ||| yyyy-MM-dd HH:mm z
          2027-06-02T09:15:00Z | 2.6.27 9:15Z ||| d.M.yy H:mm'Z'
          2027-06-02T09:15:00Z | 2027-06-02 09:15Z ||| yyyy-MM-dd HH:mmz
          2027-06-02T07:15:00Z | 2027-06-02 09:15 GMT+02:00 ||| yyyy-MM-dd HH:mm z
          2027-06-02T07:15:00Z | 2027-06-02 09:15 +02:00 ||| yyyy-MM-dd HH:mm z
          2027-06-02T07:15:00Z | 2027-06-02 09:15 Europe/Oslo ||| yyyy-MM-dd HH:mm VV
          2027-06-02T08:15:00Z | 2027-06-02 09:15 +0100 BST ||| yyyy-MM-dd HH:mm Z z
          2027-06-02T13:15:00Z | Wed Jun 02 09:15 EDT 2027 || America/Toronto | EEE MMM dd HH:mm zzz yyyy
          2027-06-02T08:15:00Z | 2.6.27 9:15 British Summer Time || Europe/London | d.M.yy H:mm zzzz
          2027-06-02T08:15:00Z | 2.6.27 9:15 || Europe/London | d.M.yy H:mm[ z]
          2027-06-02T08:15:00Z | 2.6.27 z 9:15 || Europe/London | d.M.yy 'z' H:mm
          2027-01-05T08:00:00.250Z | 1799136000.2509 | s ||
          2027-01-05T08:00:00.250Z | 1799136000250999 | us ||
          2027-01-05T08:00:00.250Z | 1799136000250999999 | ns ||
          1970-01-01T00:00:00Z | 0 | ms ||
          2027-01-05T08:00:00Z | 05/01/2027 09:00 || Europe/Berlin | dd/MM/yyyy HH:mm
          2027-01-05T20:00:00Z | JAN 5, 27 8:00 pm || UTC | MMM d, yy h:mm a
          2027-01-05T08:00:00Z | 20270105090000+0100 || UTC | uuuuMMddHHmmssZ
          2024-09-08T04:00:00Z | 8.9.2024 || America/Santiago | d.M.yyyy
          2024-11-03T04:00:00Z | 3.11.2024 || America/Havana | d.M.yyyy
          2027-01-05T00:00:00Z | 2027-W01-2 || UTC | YYYY-'W'ww-e
          2027-01-05T00:00:00Z | 2027-w01-2 || UTC | YYYY-'w'ww-e
          2027-01-05T08:00:00Z | 08 01/05/2027 || UTC | HH MM/dd/yyyy
          2027-06-02T07:15:00Z | 2027-06-02T09:15+02:00[Europe/Paris] ||| yyyy-MM-dd'T'HH:mmXXX'['VV']'
          2027-06-02T09:15:00Z | 20270602UTC0915 ||| yyyyMMddzHHmm
          2027-06-02T09:15:00Z | 2.6.27 9:15 (UTC) ||| d.M.yy H:mm '('z')'
          2027-06-02T09:15:00Z | 2.6.27 9:15Z || Europe/Oslo | d.M.yy H:mm['Z']
          2027-06-02T07:15:00Z | 2.6.27 9:15 || Europe/Oslo | d.M.yy H:mm['Z']
          2027-06-02T09:15:00Z | 2.6.27 9:15 (UTC) || Europe/Oslo | d.M.yy H:mm[' (UTC)']
          2027-06-02T09:15:00Z | Jun 2 09:15 UTC 2027 ||| MMM d HH:mm 'UTC' yyyy
          2027-06-02T08:15:00Z | 2.6.27 9:15 GMT+0100 || Europe/Oslo | d.M.yy H:mm 'GMT'xx
          2027-06-02T09:15:00Z | 2.6.27 9:15:00Z || UTC | [d.M.yy H:mm'Z'][d.M.yy H:mm:ss'Z']
          2027-06-02T09:15:00Z | Jun 2 27 9:15 || UTC | [d.M.yy H:mm'Z'][MMM d yy H:mm]
          2027-06-02T09:15:00Z | Jun 2 27 9:15 || UTC | [d.M.yy H:mm z][MMM d yy H:mm]
          2027-06-02T07:15:00Z | Jun 2 27 9:15 || Europe/Oslo | [d.M.yy H:mm'Z'][MMM d yy H:mm]
          2027-06-02T07:15:00Z | 2.6.27 9:15 || Europe/Oslo | [d.M.yy H:mm'Z'ss][d.M.yy H:mm]
          2027-06-02T09:15:00Z | 2.6.27 9:15Z || Europe/Oslo | [d.M.yy H:mm:ss'Z'][d.M.yy H:mm'Z']
          2027-06-02T09:15:00Z | 2.6.27 9:15 UTC || Europe/Oslo | d.M.yy H:mm['Z'][' UTC']
          2027-06-02T09:15:00Z | 2.6.27 9:15Z || Europe/Oslo | d.M.yy H:mm['Z'][XXX]
          2027-06-02T08:15:00Z | 2.6.27 9:15 UTC+01:00 || Europe/Oslo | d.M.yy H:mm[' UTC'][XXX]
          2027-06-02T09:15:00Z | 2.6.27 9:15:00Z ||| d.M.yy H:mm':00Z'
          2027-06-02T14:15:00Z | 2.6.27 9:15 UTC-5 || -05:00 | d.M.yy H:mm 'UTC'-5
          2027-06-02T14:15:00Z | 2.6.27 9:15 UTC–5 || -05:00 | d.M.yy H:mm 'UTC–5'
          2027-01-05T08:00:00Z | 08Z01/05/2027 ||| HH'Z'MM/dd/yyyy
          2027-06-02T08:15:00Z | 2.6.27 9:15 UTC +0100 || +01:00 | d.M.yy H:mm 'UTC' +0100
          2027-06-02T08:15:00Z | 2.6.27 9:15 GMT Daylight Time || Europe/London | d.M.yy H:mm 'GMT Daylight Time'
          2027-01-05T08:00:00Z | 08 on Jan 5 2027 || UTC | HH' on 'MMM d yyyy
          2027-01-05T15:00:00Z | 2027-01-05T07:00-08:00 || Europe/Berlin |
          2027-01-05T19:00:00Z | 2027-01-05 14:00-05:00 || -05:00 |
          2027-01-05T09:00:00Z | 2027-01-05 04:00-05:00 || America/New_York |
          2027-01-05T15:00:00Z | 2027-01-05 07:00:00-08:00 |||
          2027-01-05T10:30:00Z | 2027-01-05T07:00-03:30 |||
          2027-01-05T00:00:00Z | 5.1.2027 || UTC | d.M.yyyy
          2027-01-05T08:15:00Z | 5.1.27 9:15+01:00 || Europe/Oslo | d.M.yy H:mm'+01:00'
          2027-06-02T08:15:00Z | 2.6.27 9:15+01:00 || +01:00 | d.M.yy H:mm'+01:00'
          2027-06-02T07:15:00Z | 2.6.27 9:15 || Europe/Oslo | d.M.yy H:mm['+01:00']
          2027-06-02T07:15:00Z | 2.6.27 9:15+02:00 || Europe/Oslo | d.M.yy H:mm['+01:00']['+02:00']
          2027-06-02T07:15:00Z | 2.6.27 9:15+02:00 || UTC | d.M.yy H:mm['+01:00'][XXX]
          2027-06-01T07:15:00Z | 1 9:15 2027-06-01 || Europe/Oslo | d H:mm yyyy-MM-01
          2027-06-02T07:15:00Z | 2027-06-02-09-15-00 || Europe/Oslo | yyyy-MM-dd-HH-mm-00
          2027-06-02T07:15:00Z | 2.6.27 9:15-2024 || Europe/Oslo | d.M.yy H:mm-2024
          """)
  void reads(Instant expected, String text, String unit, String tz, String pattern) {
    assertEquals(expected.toEpochMilli(), read(text, unit, tz, pattern));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          time_unit=s | 1799136000 |||
          time_unit= | 999999999999.9 |||
          time_format=yyyyMMddHHmm | 202706020915 || UTC |
          time_format=yyyyMMddHHmmss | 20270602091500 |||
          lost its last digits | 1.79914E+12 |||
          exponents=exact | 1e12 |||
          exponents=exact | 1e11 | ms ||
          exponents=exact | 1.799136E+12 |||
          interval | 2027-01-05 14:00-05:00 |||
          20yy | 2.6.99 || UTC | d.M.yy
          tz= | 2027-06-02 09:15 BST ||| yyyy-MM-dd HH:mm z
          tz= | 2027-06-02 09:15 CET ||| yyyy-MM-dd HH:mm VV
          tz= | 2027-06-02 09:15 CT ||| yyyy-MM-dd HH:mm v
          tz= | 2027-06-02 09:15 Central Standard Time ||| yyyy-MM-dd HH:mm zzzz
          is CEST | 2027-06-02 09:15 CET || Europe/Vienna | yyyy-MM-dd HH:mm z
          is EDT | 2027-06-02 09:15 EST || America/Toronto | yyyy-MM-dd HH:mm z
          tz= | 2027-06-02 09:15 IST || Europe/Vienna | yyyy-MM-dd HH:mm z
          skipped | 2027-03-28 02:30 CET || Europe/Vienna | yyyy-MM-dd HH:mm z
          repeated | 2014-10-26 01:30 MSK || Europe/Moscow | yyyy-MM-dd HH:mm z
          leave tz= out | 2.6.27 9:15Z || Europe/Oslo | d.M.yy H:mm'Z'
          minutes are mm | 2027-06-02 09:06 || UTC | yyyy-MM-dd HH:MM
          minutes are mm | 2027-06-02 0906 || UTC | yyyy-MM-dd HHMM
          minutes are mm | 2027-06-02 09h06 || UTC | yyyy-MM-dd HH'h'MM
          minutes are mm | 2027-06-02 09 06 || UTC | yyyy-MM-dd HH MM
          minutes are mm | 09 h 06 2 Jun 2027 || UTC | HH' h 'MM d MMM yyyy
          leave tz= out | 2.6.27 9:15:00.000Z || Europe/Oslo | d.M.yy H:mm:ss'.000Z'
          leave tz= out | 2.6.27T00:00:00Z || Europe/Oslo | d.M.yy'T00:00:00Z'
          leave tz= out | 2.6.27 9:15+00:00 || Europe/Oslo | d.M.yy H:mm'+00:00'
          tz=+01:00 | 2.6.27 9:15+01:00 || Europe/Oslo | d.M.yy H:mm'+01:00'
          tz=+01:00 | 2.6.27 9:15 +0100 || UTC | d.M.yy H:mm +0100
          tz=+01:00 | 2.6.27 9:15+01 || UTC | d.M.yy H:mm['+01']
          tz=+01:00 | 2.6.27 9:15 (GMT+1) || UTC | d.M.yy H:mm '(GMT+1)'
          tz=+05:30 | 2.6.27 9:15+05:30 || UTC | d.M.yy H:mm'+05:30'
          tz=-05:00 | 2.6.27 9:15-05:00 || America/New_York | d.M.yy H:mm'-05:00'
          tz=-05:00 | 2.6.27 9:15:00-05 || UTC | d.M.yy H:mm:ss'-05'
          tz=-05:00 | 2.6.27 9:15:00.000-05 || UTC | d.M.yy H:mm:ss'.000-05'
          tz=-05:00 | 2.6.27 9:15 UTC-5 || UTC | d.M.yy H:mm 'UTC'-5
          tz=-03:30 | 2.6.27 9:15 -0330 || UTC | d.M.yy H:mm -0330
          tz= | 2.6.27 9:15 UTC-5 ||| d.M.yy H:mm 'UTC'-5
          tz= | 2.6.27 9:15 UTC–5 ||| d.M.yy H:mm 'UTC–5'
          tz= | 2.6.27 9:15 UTC +0100 ||| d.M.yy H:mm 'UTC' +0100
          leave tz= out | Jun 2 09:15 UTC 2027 || Europe/Oslo | MMM d HH:mm 'UTC' yyyy
          fraction | 2027-06-02 09:06:00:123 || UTC | yyyy-MM-dd HH:mm:ss:n
          interval | 2027-01-05 07:00-07:15 |||
          interval | 2027-01-05 07:00-08:00 |||
          interval | 2027-01-05 23:00-00:00 |||
          interval | 2027-01-05 23:30-00:30 |||
          interval | 2027-01-05 22:00-06:00 || Europe/Berlin |
          interval | 2027-01-05T07:00-07:15 |||
          interval | 2027-01-05T16:00-17:00 |||
          fraction | 2027-06-02 09:06:00.25 || UTC | yyyy-MM-dd HH:mm:ss.n
          time_unit= | 1799136000250999 |||
          24 hours | 2027-12-02T00:00:00.001Z |||
          1970 | 1969-12-31T23:59:59.999Z |||
          1970 | -0.1 | ms ||
          tz= | 2027-01-05 08:00:00 |||
          tz= | 05/01/2027 09:00 ||| dd/MM/yyyy HH:mm
          skipped | 2027-03-28 02:30:00 || Europe/Berlin |
          repeated | 2027-10-31 02:30:00 || Europe/Berlin |
          repeated | 31.10.2027 02:30 || Europe/Berlin | dd.MM.yyyy HH:mm
          time_format=dd/MM | 05/01/2027 09:00 || UTC |
          not a valid | 2027-02-29T08:00:00Z |||
          not a valid | 2027-01-05T08:00:60Z |||
          not a valid | 30/02/2027 09:00 || UTC | dd/MM/yyyy HH:mm
          does not fix | 05/01/2027 09:00 || UTC | dd/MM/yyyy hh:mm
          does not fix | 05/01/2027 09:00 || UTC | dd/MM/YYYY HH:mm
          not a time zone | 0 || Berlin |
          not a java.time pattern | 0 ||| {
          s, ms, us or ns | 0 | seconds ||
          """)
  void refuses(String cause, String text, String unit, String tz, String pattern) {
    var refusal = assertThrows(BadInputException.class, () -> read(text, unit, tz, pattern));
    assertTrue(refusal.getMessage().contains(cause), refusal.getMessage());
  }

  private static long read(String text, String unit, String tz, String pattern) {
    var parameters = new HashMap<String, String>();
    parameters.put("time_unit", unit);
    parameters.put("tz", tz);
    parameters.put("time_format", pattern);
    return new TimeReader(parameters, false, true)
        .read(text.toCharArray(), 0, text.length(), Inputs.NOW);
  }
}
