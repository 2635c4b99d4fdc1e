package io.gridfold.http;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Maven puts the generator in {@code target}. */
class GeneratedClientTest {
  @Test
  void aGoClientThatIsGeneratedFromTheServedFileWorks(@TempDir Path folder) throws Exception {
    Programs.need("go");
    try (var node = new TestNode()) {
      Files.write(folder.resolve("openapi.json"), node.get("/openapi.json").bytes());
      Files.writeString(folder.resolve("go.mod"), "module example.com/gridfold\n\ngo 1.18\n");
      Files.copy(Path.of("src/test/resources/generated-client/main.go"), folder.resolve("main.go"));
      Programs.output(
          new ProcessBuilder(
                  Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                  "-jar",
                  Path.of("target/openapi-generator-cli.jar").toAbsolutePath().toString(),
                  "generate",
                  "--input-spec=openapi.json",
                  "--generator-name=go",
                  "--output=client",
                  "--additional-properties=withGoMod=false")
              .directory(folder.toFile()));
      var go = new ProcessBuilder("go", "run", ".", node.url()).directory(folder.toFile());
      go.environment().put("GOCACHE", folder.resolve("cache").toString());
      go.environment().put("GOPATH", folder.resolve("path").toString());
      assertEquals(
          """
          accepted 2
          sum 33554433.75 max 33554433.25
          empty 0 <nil>
          cell 33554433.75
          Polygon 33554433.75
          sensor,time,lat,lon,value
          crane,2027-01-05T07:00:00.125Z,53.5461237,9.9661234,33554433.25
          GRIDFOLD BACKUP
          dataset load
          """,
          Programs.output(go));
    }
  }
}
