package org.netquorum.logging;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.netquorum.transport.EventLoopScheduler;
import org.slf4j.LoggerFactory;

class LogConfiguratorTest {
  private static final int HALT_STATUS = 70;

  /** A state thread that logs the given number of times and then fails. */
  static final class FailingProcess {
    public static void main(String[] arguments) {
      new EventLoopScheduler("state")
          .execute(() -> {
            for (int count = 0; count < Integer.parseInt(arguments[0]); count++) {
              LoggerFactory.getLogger("org.netquorum.verbose.Part").debug("enabled {}", count);
              LoggerFactory.getLogger("org.netquorum.Part").debug("disabled");
              java.util.logging.Logger.getLogger("io.grpc.Library").warning("bridged");
            }
            throw new IllegalStateException("last message");
          });
    }
  }

  @Test
  void unreadStandardErrorBlocksNeitherLoggingNorTheHalt() throws Exception {
    assertHalts(createProcess(50_000));
  }

  @Test
  void levelPropertiesApplyAndTheLastMessageIsWritten(@TempDir Path directory) throws Exception {
    Path logFile = directory.resolve("stderr");
    assertHalts(createProcess(10).redirectError(logFile.toFile()));
    String log = Files.readString(logFile);
    for (String expected :
        List.of(
            "ignoring org.slf4j.simpleLogger.log.io.netty \"loud\"",
            " DEBUG Part - enabled 9\n",
            " WARN Library - bridged\n",
            "halting the process: last message\njava.lang.IllegalStateException")) {
      assertTrue(log.contains(expected), log);
    }
    assertFalse(log.contains("disabled"), log);
  }

  private static ProcessBuilder createProcess(int messageCount) {
    return new ProcessBuilder(
        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
        "-Dorg.slf4j.simpleLogger.log.org.netquorum.verbose=debug",
        "-Dorg.slf4j.simpleLogger.log.io.netty=loud",
        "-cp",
        System.getProperty("java.class.path"),
        FailingProcess.class.getName(),
        String.valueOf(messageCount));
  }

  private static void assertHalts(ProcessBuilder builder) throws Exception {
    Process process = builder.start();
    try {
      assertTrue(process.waitFor(2, TimeUnit.MINUTES), "the process is blocked");
      assertEquals(HALT_STATUS, process.exitValue());
    } finally {
      process.destroyForcibly();
    }
  }
}
