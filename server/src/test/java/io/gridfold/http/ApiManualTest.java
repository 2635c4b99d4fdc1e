package io.gridfold.http;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.gridfold.http.text.Json;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Runs the examples in docs/api.md in order. Each is followed by what it prints. */
class ApiManualTest {
  private static final Pattern EXAMPLE =
      Pattern.compile("```(sh|python)\n(.*?)```\n+```(json|text)\n(.*?)```", Pattern.DOTALL);

  @Test
  void eachExamplePrintsWhatTheManualShows() throws Exception {
    String manual = Files.readString(Path.of("../docs/api.md"));
    int blocks = 0;
    try (var node = new TestNode()) {
      for (Matcher example = EXAMPLE.matcher(manual); example.find(); blocks += 2) {
        var command =
            new ProcessBuilder(
                example.group(1).equals("sh") ? "sh" : "python3", "-c", example.group(2));
        command.environment().put("GRIDFOLD", node.url());
        String output = Programs.output(command);
        if (example.group(3).equals("json")) {
          assertEquals(stable(example.group(4)), stable(output));
        } else {
          assertEquals(example.group(4), output);
        }
      }
    }
    assertEquals(Pattern.compile("(?m)^```\\w").matcher(manual).results().count(), blocks);
  }

  private static JsonNode stable(String json) {
    return ((ObjectNode) Json.MAPPER.readTree(json)).remove(List.of("cut", "stats"));
  }
}
