package io.gridfold.http.client;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TokensTest {
  private static final String TOKEN = "secret-0123456789abcdef";

  private static Tokens parse(String text) {
    return Tokens.parse(List.of(text.replace("TOKEN", TOKEN).split(" // ")));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          read TOKEN dataset=speed | only name=
          read TOKEN Area=13,52,14,53 | only name=
          read TOKEN datasets speed | only name=
          read TOKEN datasets=speed, jams | no space inside
          read TOKEN datasets= | names of datasets
          read TOKEN datasets=* | names of datasets
          read TOKEN datasets=speed,area=13,52,14,53 | names of datasets
          read TOKEN datasets=speed datasets=jams | twice
          read TOKEN # datasets=speed | only name=
          read TOKEN TOKEN | must not hold the token
          read TOKEN name=TOKEN | must not hold the token
          read TOKEN name=berlindatasets=speed | name= takes
          read TOKENdatasets=speed | before each option
          read TOKENname=berlin | before each option
          read datasets=speed.of.cars | before each option
          read TOKEN name=berlin // datasets=speed | line 2
          read TOKEN area=13,52,14 | area= takes
          read TOKEN area=13,08,52,33,13,77,52,68 | area= takes
          read TOKEN area=14,52,13,53 | area= takes
          read TOKEN area=40,35,-10,70 | area= takes
          read TOKEN area=13,53,14,52 | area= takes
          read TOKEN area=13.08,52.33,1377,52.68 | area= takes
          read TOKEN area=1308,52.33,13.77,52.68 | area= takes
          read TOKEN area=-190,52,190,53 | area= takes
          read TOKEN area=13,52,14,5268 | area= takes
          read TOKEN area=13,52,NaN,53 | area= takes
          read TOKEN rate=200 | rate= takes
          read TOKEN rate=0/s | rate= takes
          read TOKEN rate=200/m | rate= takes
          read TOKEN rate=99999999999/s | rate= takes
          admin TOKEN datasets=speed | admin takes neither
          admin TOKEN area=13,52,14,53 | admin takes neither
          read TOKEN datasets=speed // write TOKEN | same options
          read TOKEN // read TOKEN datasets=speed | same options
          read TOKEN area=13,52,14,53 // admin TOKEN | same options
          """)
  void aMistypedLineIsRefusedWithoutShowingIt(String text, String cause) {
    String message = assertThrows(IllegalArgumentException.class, () -> parse(text)).getMessage();
    assertTrue(message.contains(cause), message);
    assertFalse(message.contains("secret"), message);
  }

  @Test
  void listsDifferByAnyOptionButNotByItsSpelling() {
    String line = "read TOKEN name=a datasets=b,c area=177,1,-178,2 rate=5/s";
    assertTrue(
        parse(line)
            .isSameAs(
                parse("# x // READ TOKEN\trate=5/s area=177.0,1,182,2  datasets=c,b name=a")));
    for (String option : List.of("name=a", ",c", "area=177,1,-178,2", "rate=5/s")) {
      assertFalse(parse(line).isSameAs(parse(line.replace(option, ""))), option);
    }
    assertFalse(parse(line).isSameAs(parse(line.replace("TOKEN", "TOKEN0"))));
    assertFalse(parse(line).isSameAs(parse(line.replace("read", "write"))));
  }

  @Test
  void aTokenWithoutANameGoesByItsFirstLine() {
    assertEquals(
        List.of("line-2", "b"),
        parse("# x // read TOKEN== // admin TOKEN name=b // write TOKEN==")
            .entries
            .values()
            .stream()
            .map(Tokens.Entry::label)
            .toList());
  }
}
