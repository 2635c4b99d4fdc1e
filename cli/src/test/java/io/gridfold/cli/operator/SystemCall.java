package io.gridfold.cli.operator;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A call that succeeded, in the output of {@code strace -f -y}.
 *
 * @param began the line at which it began
 * @param ended the line at which it returned
 */
record SystemCall(String thread, String name, String arguments, int began, int ended) {
  private static final Pattern LINE =
      Pattern.compile(
          "(\\d+) +(?:<\\.\\.\\. \\w+ resumed>|(\\w+)\\()(.*?)(?: <unfinished \\.\\.\\.>|\\) += (-?\\d+)[^\"]*)");
  private static final Pattern DESCRIPTOR = Pattern.compile("^\\d+<([^>]*)>");
  private static final Pattern QUOTED = Pattern.compile("\"([^\"]*)\"");

  /** In the order in which they returned. */
  static List<SystemCall> parse(List<String> lines) {
    var calls = new ArrayList<SystemCall>();
    var lastByThread = new HashMap<String, SystemCall>();
    for (int at = 0; at < lines.size(); at++) {
      Matcher line = LINE.matcher(lines.get(at));
      if (line.matches()) {
        if (line.group(2) != null) {
          lastByThread.put(
              line.group(1), new SystemCall(line.group(1), line.group(2), line.group(3), at, at));
        }
        if (line.group(4) != null
            && !line.group(4).startsWith("-")
            && lastByThread.remove(line.group(1)) instanceof SystemCall call) {
          calls.add(new SystemCall(call.thread, call.name, call.arguments, call.began, at));
        }
      }
    }
    return calls;
  }

  /** The file or socket that it acts on. For a rename, that is the old name. */
  String path() {
    Matcher descriptor = DESCRIPTOR.matcher(arguments);
    return descriptor.find() ? descriptor.group(1) : quoted().getFirst();
  }

  List<String> quoted() {
    return QUOTED.matcher(arguments).results().map(found -> found.group(1)).toList();
  }

  boolean isWrite() {
    return name.contains("write") || name.startsWith("send");
  }

  boolean isSync() {
    return name.endsWith("sync");
  }

  boolean isRename() {
    return name.startsWith("rename");
  }

  boolean isUnlink() {
    return name.startsWith("unlink");
  }

  boolean isCreation() {
    return name.startsWith("open") && arguments.contains("O_CREAT");
  }
}
