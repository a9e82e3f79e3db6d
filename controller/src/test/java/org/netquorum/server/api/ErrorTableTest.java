package org.netquorum.server.api;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.netquorum.api.ApiException;
import org.netquorum.api.Reason;

/** Compares the table of errors in docs/api.md with the code. */
class ErrorTableTest {
  @Test
  void tableHasTheStatusCodesOfEveryReason() throws IOException {
    String page = Files.readString(Path.of(System.getProperty("netquorum.home"), "docs", "api.md"));
    List<String> documentedRows =
        Pattern.compile("(?m)^\\| `\\w+` \\| \\d{3} \\| `\\w+` \\|")
            .matcher(page)
            .results()
            .map(MatchResult::group)
            .sorted()
            .toList();
    List<String> expectedRows =
        Stream.of(Reason.values())
            .filter(reason -> reason != Reason.REASON_UNSPECIFIED && reason != Reason.UNRECOGNIZED)
            .map(ErrorTableTest::formatRow)
            .sorted()
            .toList();
    assertEquals(expectedRows, documentedRows);
  }

  private static String formatRow(Reason reason) {
    ApiException error = new ApiException(reason, "message");
    return "| `%s` | %d | `%s` |"
        .formatted(
            reason,
            HttpErrors.createResponse(error).status().code(),
            error.toStatusException().getStatus().getCode());
  }
}
