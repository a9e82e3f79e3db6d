package org.netquorum.emulator;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.lang.management.ManagementFactory;

/**
 * Raises the JVM's {@code SoftMaxHeapSize} with the number of rules. ZGC runs one cycle after the
 * other once the live objects approach that size, which halves the rate of rule changes on a busy
 * machine (journal/emulator-cost.md).
 */
public final class SoftHeapLimit {
  private static final String OPTION_NAME = "SoftMaxHeapSize";

  /** About twice what a rule keeps alive, with its flow and its events. */
  private static final long BYTES_PER_RULE = 1536;

  private final HotSpotDiagnosticMXBean options =
      ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
  private final long initialBytes = readOption(OPTION_NAME);
  private final long maxBytes = readOption("MaxHeapSize");

  /** Sets the limit to its initial value plus an allowance for {@code ruleCount} rules. */
  public void setRuleCount(long ruleCount) {
    options.setVMOption(
        OPTION_NAME, Long.toString(Math.min(maxBytes, initialBytes + BYTES_PER_RULE * ruleCount)));
  }

  private long readOption(String name) {
    return Long.parseLong(options.getVMOption(name).getValue());
  }
}
