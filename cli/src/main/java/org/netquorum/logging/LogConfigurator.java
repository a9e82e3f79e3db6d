package org.netquorum.logging;

import ch.qos.logback.classic.AsyncAppender;
import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.encoder.PatternLayoutEncoder;
import ch.qos.logback.classic.spi.Configurator;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.ConsoleAppender;
import ch.qos.logback.core.spi.ContextAwareBase;
import org.slf4j.bridge.SLF4JBridgeHandler;

/**
 * Sends log messages to standard error through a bounded queue, so that a blocked reader never
 * blocks a thread that logs. Logback finds this class as a service; parsing an XML configuration
 * would slow the start of every command.
 */
public final class LogConfigurator extends ContextAwareBase implements Configurator {
  // Users set these properties, whose names come from slf4j-simple.
  private static final String DEFAULT_LEVEL_PROPERTY = "org.slf4j.simpleLogger.defaultLogLevel";
  private static final String LEVEL_PROPERTY_PREFIX = "org.slf4j.simpleLogger.log.";

  private static final String PATTERN =
      "%d{yyyy-MM-dd'T'HH:mm:ss.SSSXXX} %level %logger{0} - %msg%n";

  /** Messages below WARN are dropped once the queue is 80% full, and all once it is full. */
  private static final int MAX_QUEUED_MESSAGES = 8192;

  private static final int EXIT_FLUSH_TIMEOUT_MILLIS = 2000;

  @Override
  public ExecutionStatus configure(LoggerContext loggers) {
    AsyncAppender queue = new AsyncAppender();
    queue.setContext(loggers);
    queue.setName("stderr");
    queue.setQueueSize(MAX_QUEUED_MESSAGES);
    queue.setNeverBlock(true);
    queue.setMaxFlushTime(EXIT_FLUSH_TIMEOUT_MILLIS);
    queue.addAppender(createConsoleAppender(loggers));
    queue.start();
    Runtime.getRuntime().addShutdownHook(new Thread(queue::stop, "log-flush"));

    Logger root = loggers.getLogger(Logger.ROOT_LOGGER_NAME);
    root.addAppender(queue);
    root.setLevel(Level.WARN);
    loggers.getLogger("org.netquorum").setLevel(Level.INFO);
    // Netty warns on a host with only a loopback interface. It needs the address only for channel
    // ids.
    loggers.getLogger("io.netty.util.internal.MacAddressUtil").setLevel(Level.ERROR);
    for (String property : System.getProperties().stringPropertyNames()) {
      if (property.equals(DEFAULT_LEVEL_PROPERTY)) {
        setLevel(root, property);
      } else if (property.startsWith(LEVEL_PROPERTY_PREFIX)) {
        setLevel(loggers.getLogger(property.substring(LEVEL_PROPERTY_PREFIX.length())), property);
      }
    }
    // gRPC and protobuf use java.util.logging, whose default handler writes synchronously.
    SLF4JBridgeHandler.removeHandlersForRootLogger();
    SLF4JBridgeHandler.install();
    return ExecutionStatus.DO_NOT_INVOKE_NEXT_IF_ANY;
  }

  private static ConsoleAppender<ILoggingEvent> createConsoleAppender(LoggerContext loggers) {
    PatternLayoutEncoder encoder = new PatternLayoutEncoder();
    encoder.setContext(loggers);
    encoder.setPattern(PATTERN);
    encoder.start();
    ConsoleAppender<ILoggingEvent> console = new ConsoleAppender<>();
    console.setContext(loggers);
    console.setTarget("System.err");
    console.setEncoder(encoder);
    console.start();
    return console;
  }

  private static void setLevel(Logger logger, String property) {
    String value = System.getProperty(property);
    Level level = Level.toLevel(value, null);
    if (level == null) {
      logger.warn(
          "ignoring {} \"{}\": expected trace, debug, info, warn, error or off", property, value);
    } else {
      logger.setLevel(level);
    }
  }
}
