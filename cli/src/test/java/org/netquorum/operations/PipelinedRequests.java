package org.netquorum.operations;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.net.Socket;
import java.util.Scanner;

/** Sends HTTP/1.1 requests on one connection without waiting for their responses. */
final class PipelinedRequests {
  private PipelinedRequests() {}

  /**
   * Sends {@code requests} {@code repeatCount} times, asserts status 200 for each, and closes
   * {@code socket}.
   *
   * @param headers complete header lines
   * @param requests each is "method path", or "method path body"
   */
  static void assertAllSucceed(Socket socket, String headers, int repeatCount, String... requests)
      throws IOException {
    StringBuilder text = new StringBuilder();
    for (String request : requests) {
      String[] parts = request.split(" ", 3);
      String body = parts.length == 3 ? parts[2] : "";
      text.append(
          "%s %s HTTP/1.1\r\nHost: localhost\r\nContent-Length: %d\r\n%s\r\n%s"
              .formatted(parts[0], parts[1], body.length(), headers, body));
    }
    try (socket;
        Scanner responses = new Scanner(socket.getInputStream(), UTF_8)) {
      socket.setSoTimeout(60_000);
      socket.getOutputStream().write(text.toString().repeat(repeatCount).getBytes(UTF_8));
      for (int index = 0; index < repeatCount * requests.length; index++) {
        String status = responses.findWithinHorizon("HTTP/1.1 \\d{3}", 0);
        String response = responses.findWithinHorizon("(?s).*?}\n", 0);
        assertEquals("HTTP/1.1 200", status, requests[index % requests.length] + ":" + response);
      }
    }
  }
}
