package io.gridfold.http;

import static io.gridfold.http.TestNode.SPEED;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ReplyFormatsTest {
  private static final String SERIES = "&from=2027-01-05T07:00Z&to=2027-01-05T07:02Z&step=1m";
  private static final String SQUARE =
      "{'type':'Polygon','coordinates':[[[0,0],[2.00000000000000000001,0],[2,2],[0,2e0]]]}";
  private static final String LAST =
      "'from':'2027-01-05T07:01:00.000Z','to':'2027-01-05T07:02:00.000Z',"
          + "'count':2,'sum':33554433.75,'avg':1.6777216875E7,'min':0.5,'max':33554433.25";

  @AutoClose private final TestNode node = new TestNode();

  @BeforeEach
  void write() {
    node.write("a,2027-01-05T07:01:00Z,1,1,33554433.25\nb,2027-01-05T07:01:30Z,1,1,0.5\n").ok();
  }

  private TestNode.Reply post(String query, String body) {
    return node.send(
        "POST",
        SPEED + "/aggregate?" + query,
        body.replace('\'', '"'),
        "Content-Type",
        "application/json");
  }

  private static String collection(String... features) {
    return "{'name':{'features':[]},'features':["
        + String.join(",", features)
        + "],'type':'FeatureCollection'}";
  }

  private static String feature(String members) {
    return "{'type':'Feature'," + members + "'geometry':" + SQUARE + "}";
  }

  @Test
  void csvHasALineForEachWindowAndTheCutInAHeader() {
    var reply = node.get(SPEED + "/aggregate?format=csv" + SERIES);
    assertEquals(
        """
        region,from,to,count,sum,avg,min,max
        ,2027-01-05T07:00:00.000Z,2027-01-05T07:01:00.000Z,0,0,,,
        ,2027-01-05T07:01:00.000Z,2027-01-05T07:02:00.000Z,2,33554433.75,16777216.875,0.5,33554433.25
        """,
        reply.text());
    assertEquals("text/csv; charset=utf-8", reply.header("content-type"));
    assertEquals(
        node.get(SPEED + "/aggregate").ok().get("cut").asString(), reply.header("gridfold-cut"));
  }

  @Test
  void aRegionsNameStaysTextInCsv() {
    String body =
        collection(
            feature("'id':'=1+1',"),
            feature("'id':'a,\\'b\\'\\n',"),
            feature("'id':-5,"),
            feature(""));
    String figures = ",1970-01-01T00:00:00.000Z,,2,33554433.75,16777216.875,0.5,33554433.25\n";
    assertEquals(
        "region,from,to,count,sum,avg,min,max\n"
            + String.join(figures, "'=1+1", "\"a,\"\"b\"\"\n\"", "-5", "3", ""),
        post("format=csv", body).text());
  }

  private String features(String body) {
    var reply = post("format=geojson" + SERIES, body);
    assertEquals("FeatureCollection", reply.ok().get("type").asString());
    assertEquals("application/geo+json", reply.header("content-type"));
    String text = reply.text().replace('"', '\'');
    return text.substring(text.indexOf("'features':[") + 12, text.indexOf("],'stats'"));
  }

  @Test
  void geoJsonGivesTheFeaturesBackWithTheirLastWindow() {
    String own = "'id':'a','properties':{'osm':18446744073709551615,'tags':{'count':[1.10]}";
    String answered = feature(own + "," + LAST + "},");
    String plain = "{'type':'Feature','geometry':" + SQUARE + ",'properties':{" + LAST + "}}";
    assertEquals(
        String.join(",", answered, plain, plain),
        features(
            collection(
                feature(own + ",'max':{'speed':50}},"), feature("'properties':null,"), SQUARE)));
    assertEquals(answered, features(answered));
    assertEquals(plain, features(SQUARE));
    assertEquals("", features(collection()));
    assertTrue(
        post("format=geojson&from=0&to=0&step=1m", SQUARE)
            .ok()
            .at("/features/0/properties")
            .isEmpty());
  }

  @Test
  void geoJsonNeedsFeatures() {
    node.get(SPEED + "/aggregate?format=geojson").refused(400, "POST");
    node.get(SPEED + "/aggregate?format=xml").refused(400, "json or csv or geojson");
  }
}
