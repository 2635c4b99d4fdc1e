package io.gridfold.cli.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.gridfold.cli.binary.Origin;
import io.gridfold.input.row.InputOptions;
import io.gridfold.input.row.Parsed;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RecordReaderTest {
  private static final long NOW_MILLIS = 1_700_000_000_000L;
  private static final String BROKEN =
      """
      {"type":"FeatureCollection","features":[{"type":"Feature","geometry":{"type":"Point",
      "coordinates":[2,1]},"properties":{"sensor":"s","time":1600000000000,"value":1}},{"a":NaN}]
      """;

  @Test
  void aFaultDoesNotHideACrsThatFollowsIt() {
    assertEquals(1, read(BROKEN + "}").rows().size());
    Parsed foreign = read(BROKEN + ",\"crs\":{\"properties\":{\"name\":\"EPSG:4301\"}}}");
    assertEquals(0, foreign.rows().size());
    assertEquals(1, foreign.rejected());
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          true  |      | {'sensor':'a','time':1600000000000,'lat':1,'lon':2}
          true  |      | {'value':null}
          false |      | {'time':1600000000000,'payload':{'sensor':'a','lat':1,'lon':2,'value':3}}
          false |      | {'sensor':'a','time':1600000000000,'door':'open'}
          false |      | {'lat':1,'lon':2,'payload':{'sensor':'a','time':1600000000000,'value':3}}
          true  |      | cars,id=a lat=1,lon=2 1600000000000000000
          false |      | cpu,id=a idle=99 1600000000000000000
          true  | cars | {'cars':[{'sensor':'a','lat':1,'lon':2}],'time':1600000000000}
          false | cars | {'time':1600000000000,'cars':[{'car':{'sensor':'a','lat':1,'lon':2}}]}
          """)
  void aReportWithNoValueHasItsOtherKeys(boolean isReport, String rows, String record) {
    var options = new HashMap<>(Map.of("on_error", "skip", "missing", "skip"));
    options.compute("rows", (_, _) -> rows);
    var reader = new RecordReader(InputOptions.of(options), null);
    Parsed read =
        reader.read(
            record.replace('\'', '"').getBytes(UTF_8), new Origin("cars", NOW_MILLIS), NOW_MILLIS);
    assertEquals(1, read.shares().getFirst().missing());
    assertEquals(isReport, reader.isEmptyReport(read));
  }

  private static Parsed read(String value) {
    return new RecordReader(InputOptions.of(Map.of("on_error", "skip")), null)
        .read(value.getBytes(UTF_8), new Origin("cars", NOW_MILLIS), NOW_MILLIS);
  }
}
